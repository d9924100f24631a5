# The long runs of bounded history

[Keepers](keepers.md), [archive nodes](archive-nodes.md) and [the ID index](id-index-two-reads.md) had passed the simulator and short scenarios. These are their first long runs with real
processes. The machine was busy, and a run had about four hyperthreads. Unless the text says otherwise, a figure is of one run.

## Thirty minutes with pruning

`long/pruning.toml` at f8ca9370 settled all 36 million transfers with a p99 of 2.22 s and no missed slot. None of 14,401 repeated IDs was paid twice. This is its ordinary validator.

| Minute | 2 | 7 | 15 | 22 | 29 |
| --- | --- | --- | --- | --- | --- |
| RSS, MiB | 366 | 495 | 483 | 480 | 494 |
| Blocks, MiB | 209 | 621 | 567 | 629 | 582 |
| Snapshots, MiB | 45 | 236 | 247 | 267 | 247 |
| History index, MiB | 48 | 133 | 122 | 136 | 125 |
| Slasher, KiB | 88 | 240 | 240 | 268 | 220 |
| CPU time per transfer, µs | 11.6 | 13.9 | 13.1 | 16.8 | 17.8 |

Memory and disk level off. **The run failed its limit on CPU time**, with a growth of 58% where 10% is allowed. The limit was not changed. There were two rises.

- At minute 6, by about 15%. Pruning, the eviction of IDs and the repeats of old IDs all start there. A profile had 1% in pruning and 3% in searches of the disk, and no larger cause.
- From minute 16, together with the machine's stolen time, which rose from about 10 to 250 s per minute. The load generator's constant work rose by 20% too.

A second run of nine minutes on the busy machine started the repeats at minute 8. It cost 15 to 18 µs in its first five minutes, and 19 µs in the ninth. So a busy machine alone can explain the
second rise. The repeats seemed to add about 5%, which is within that noise. The first rise remains unexplained, and needs a run on an idle machine.

### The cause of the first rise

The next runs had reserved cores of a busy machine, and a `perf` profile of each minute. The difference between two minutes' call graphs showed what the list of top functions had hidden.
**It was no pruning, snapshot or garbage collection.** Once the node has dropped old IDs, it asks three archive nodes about each request of another member, and 636 of the 640 members have no node.
A round costs about 0.4 ms, spread over the ingress, the resolver, TLS, the kernel and the scheduler, and a request had 100 transfers. Longer searches of the ID filters add 1 to 2%.

| Build | Before pruning, µs per transfer | Afterwards | The load generator, before and afterwards |
| --- | --- | --- | --- |
| Unchanged, stopped after 18 minutes | 12.7 to 13.2 | 14.0 to 15.2 | 21.6 to 22.9; 21.3 to 23.8 |
| One round per 20 ms, 9 minutes | 12.5 to 13.7 | 14.0 to 14.5 | 21.1 to 23.3; 21.6 to 22.2 |
| One round per 1/20 slot, and per 20 ms in a slot's last quarter; the 30 minutes | 12.5 to 13.1 | 13.3 to 15.0 | 20.6 to 21.8; 21.6 to 24.6 |

The second row was a wrong guess: the lab sends every 5 ms, but to four nodes in turn, so there was nothing to merge. The third has 40 rounds per slot instead of 100.

**That run still failed its limit**, with a growth of 17.9% in its worst minute. It settled all 36 million transfers at a p99 of 2.32 s, paid no old ID twice, and levelled off at 511 MiB.
The machine caused much of the growth, but how much is uncertain. In minutes in which the generator was as fast as at the start, the node had 13.3 to 13.5 µs, or 6 to 8% more. Relative to the generator
it grew by at most 5.5% in any minute. Relative to the signature checks in its own profile, it grew by 11%. Only an idle machine can decide the 10%.

The design without this cost lets the attestation stand for the lookup, and saves a round trip too. It was not built: the ingress would have to learn of a refusal later, and
a mistake there reports a settled ID as expired.

## Lost archive nodes

`long/lost-archives.toml` passed twice. It settled 720,000 transfers and sent 7,213 old IDs again. None was paid twice, and no slot was missed. p99 was 1.79 s, and 1.30 s
with [pruned headers](pruned-headers.md). A third run passed with 1.37 s.

`long/lying-archives.toml` has two of five archive nodes attest every ID, hide every outcome and corrupt their other answers, while a member's node is erased. Its one run settled 600,000 transfers at a p99 of 1.43 s,
and paid none of 4,829 old IDs twice. No node logged a warning about the liars, so a control run let three of five lie. That paid old IDs twice, as it must, and the checker reported them.

Other runs found three bugs.

- **A page of IDs blocked an archive node.** It read up to 4,096 blocks from a slow object store, one after another. It outlasted every timeout, and its retries blocked all reads of
  pruned history. Pages now have their own lane and concurrent reads, and a request whose sender has given up is refused. All archive nodes must end a page at the same block, so the
  requester adapts the size.
- **A node reported an ID as pruned while it was fetching that block again.** It now answers `history_incomplete`, which a client retries.
- **An instance attested an archive before it knew whether it was the standby of its pair.** The test had checked only after the roles were settled.

## Restored and erased validators

In `long/old-backups.toml`, 90% of the stake starts from backups that lack 3 million transfers. Finality stalled for 22 s.
The intact node had been killed before it wrote its due snapshot. The next one was due only after further blocks, which needed the votes of the restored nodes.

A node now writes a snapshot at its start if the schedule shows that it missed one. It takes the state before the tip, because only that has a root in a final block.
The stall fell to 12.4 s, and was 22 s on crowded cores. The lab's usual waits of four slots and one minute of backfill still failed. The key `expect_download` sets eight slots, the
promised 16 s, and 15 minutes. With it and [stall snapshots](stall-snapshot.md), the scenario passed.

Backfill from a single source reached 0.3 to 1 MB/s per node. Staying with the source that had last answered gained nothing (12.9 against 13.4 s), and concentrated the load. It was not committed.

`long/erased-stake.toml` erases 40% of the stake, with two archive nodes, at 4,000 transfers/s on links of 25 Mbit/s. All 1.8 million transfers settled, and none of 4,147 old IDs was paid twice.

| Member | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Longest gap, s | 27.7 | 27.6 | 27.8 | 29.5 | 27.8 | 29.5 | 27.9 | 27.6 |

The members differ by one slot at most. But **the gap misses the deadline of 16 s**: the snapshot takes 15 s, and the blocks after it 11 to 15 s. In a shorter variant the gap was
18 s, with the links about 75% full. [Stall snapshots](stall-snapshot.md) have since cut it to 11 s.

## A billion earlier IDs

`long/billion-ids.toml` has 8 validators in three sites, at 4,000 transfers/s. The index files were evicted from the page cache every second, and a cgroup limited each ordinary node to 3,000 IOPS.
With 8 members, each has 125 million IDs. With 640, each has 1.6 million, whose filters fit in memory.

| | 8 members, new chain | 8 members, a billion IDs | 640, new chain | 640, a billion IDs |
| --- | --- | --- | --- | --- |
| p99, s | 2.36 | 2.45 | 2.80 | 2.41 |
| p99 with a site down, s | 2.36 | 2.42 | 2.59 | 2.34 |
| An ordinary node's CPU time per transfer, µs | 31 | **45** | 31 | 25 |
| Its reads of the disk per second | | 900 | | 0 |

The clients of the lost site had 2.46 against 2.43 s with 8 members. With 640, the archive nodes made 3,000 to 4,000 reads per second, and 4,000 to 5,000 while the site was down. Their CPU time
rose by 20%. The better figures of the old chain show the noise. So p99 holds, and the cost holds for a small member. A member with an eighth of all IDs pays for two uncached reads per own ID.

A node searched each ID twice, as the ingress node and as the keeper. A cache of 4 MiB now remembers through which height a key was absent. The first version of that
made `measure-history` report no reads, since it repeats each search.

## Ten years

A small member's node computed to 1.3 TB at 10,000 transfers/s, mostly the entries of its own statements. The archive nodes have those too. So the node keeps them within a quarter of its disk,
and drops the oldest. That gives 0.61 TB on a disk of 1 TB. [storage.md](../docs/storage.md) has the table.

## What remains

- An archive node reads all blocks to list one member's IDs.
- A successor's inherited IDs are not in the shards.
- A lookup refuses all its IDs if one is pruned, so `pay` bisects. Nodes of earlier releases would need that code in any case.
