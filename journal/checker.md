# An independent checker

## Problem

The product's tests share its assumptions. The checker must judge a history from the documented formats alone, also when the faults came
from outside and are not recorded, and handle ten million transfers in about a minute. It was written without reading the consensus,
ledger, slasher or `verify` code. Its hashes and signature checks matched real histories on the first run, so `docs/formats.md` suffices for a verifier.

## Deciding when a quorum was connected

Both deadlines depend on it.

| Option | Result |
| --- | --- |
| A node counts once it is `active` | Not built: a recovery that never ends would excuse its own stall. |
| The nodes' `connected_stake_ratio` | Used without a timeline. A node that wrongly thinks itself disconnected excuses the stall, so `without_quorum_slots` is always reported. |
| The fault timeline | Used when there is one. The deadline starts when a partition ends, so slow reconnection counts against the product. |

The guess that the ratio would stay at 1 during a silent partition, because heartbeats are 60 s apart, was wrong: in `partitions.toml` it
fell within 1.4 slots. That stale time counts toward the 4 slots. A planned flag to declare partitions was not needed.

Test without a timeline: 16 validators, 1 s slots, 2,000 transfers/s from 4 shards, with a kill of 5, a pause of 4, an offense, and a kill of all.
All shards together found 3 returns of the quorum and 23.25 slots without one. Single shards, which observed 17% to 30% of the stake, found the same 3
and 23.0 to 23.75 slots. The penalty took 1.53 slots, but two of the four shards alone measured about 0: their nodes first saw the votes
with the penalty's block. Such a shard could not notice a missed penalty, so a key in `--misbehaving` must now have one.

## Signatures and receipts

- Ten minutes of 640 validators are 384,000 single votes. The checker sorts each key's links by target, marks those that conflict in two passes,
  and verifies only the marked votes. An invalid signature on any other vote changes no verdict. A property test compares the passes with the pairwise rule.
- Recording a Merkle path would add over 400 incompressible bytes to each transfer at 4,000/s. The checker instead recomputes each block's outcome root from what
  clients sent and got. In the first runs of the six scenarios without a fork, that covered 198 of 200 blocks. The other two were in `exit-race.toml`, which sends operations.

## Speed

`marrow-lab check` with `GOMAXPROCS=8` on the synthetic histories of `BenchmarkCheck`. The 32-core machine had a load average of 170 to 1,460, so these are upper bounds.

| History | Decoder | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| 640 validators, 10 minutes at 4,000/s | `encoding/json` | 56.5, 37.6, 34.2 s | 84, 80, 76 s | 3.6 GiB |
| The same, alternating with the above | `segmentio/encoding` | 28.7, 24.5, 27.6 s | 55, 57, 58 s | 3.6 GiB |
| 1,000 validators, 3 minutes at 60,000/s, 10 million accounts: 1 of 16 shards | `segmentio/encoding` | 7.5 s | 13 s | 1.0 GiB |
| 1 of 4 shards | `segmentio/encoding` | 27.7 s | 62 s | 3.6 GiB |
| All 16 shards | `segmentio/encoding` | 49.8 s | 200 s | 4.2 GiB |

The faster decoder gives every slice a capacity of 10, so the checker copies the slices that it keeps per transfer. Garbage collection is 31% of the remaining CPU
time and decoding 24%. Pointer-free tables would cut the first, and were not needed for the target.

## Findings

Four rounds of all small scenarios at once, with 1 s slots, gave no safety violation in 41 runs. Consensus was being changed at the same time, so the later
rounds do not show that CPU starvation alone caused the first round's misses.

| Load average | Passed | Longest gap with a quorum | Quorum to finality | Slowest penalty | Slowest takeover |
| --- | --- | --- | --- | --- | --- |
| 1,400 to 1,600 | 5 of 10 | 5.11 slots | 2.91 slots | 7.22 slots | 2.9 s |
| 570 to 970 | 10 of 10 | 1.86 | 0.88 | 2.88 | 3.05 s |
| 170 | 10 of 10 | 3.5 | 0.69 | 4.1 | 2.7 s |
| 180 | 11 of 11 | 2.73 | 1.05 | 3.82 | 3.3 s |

The five misses were within the promised deadlines and beyond the tested ones. Status requests took up to 1 s then.

| Scenario | Miss | Observation |
| --- | --- | --- |
| `faulty-leaders.toml` | Gap of 4.19 slots | Four consecutive views had leaders that sent bad signatures. |
| `censorship.toml` | Penalty after 7.22 slots | Five consecutive views had censoring leaders. |
| `failover-pairs.toml` | Gap of 5.11 slots | In the non-transitive partition, two views timed out whose leaders reached 85% of the stake. |
| `random-faults.toml` | Gap of 4.06 slots | A killed leader was followed by a partitioned one. |
| `offenders.toml` | Gap of 4.6 slots | An honest leader timed out twice with every node connected. |

## The check at d1ab73e

640 validators, 12,000 transfers/s, 1,500-byte packets, one run each.

| Run | Verdict |
| --- | --- |
| Cuts, flapping links, loss and a pause | Passed. |
| A cut, slow disks, slow links, and 150 offenders | **Failed promise 3**: 385 other validators were penalized too. p99 was 7.56 s in that window. |
| Restarts, slow leaders and a power loss | **Failed promise 5**: 5.36 slots with a quorum. |
| Proposals and irregular transfers | Passed. |
| 150 offenders again | Passed, with 150 penalties within 2.04 slots. |
| Full links, a cut and a tenfold burst | Passed, but the burst's backlog lasted over a minute. |

The script erased all disks between runs and reused the genesis and the keys. Each machine started its new nodes without waiting for the others to stop their
old ones. The first run's last finalized view was 131. The second run's 385 penalties are all for view 131, and each record has one certificate for blocks that are
not in the second chain. So those keys did sign that view twice, once per run, which is outside promise 3's precondition. The first run's recording ends at view 126,
so the hashes could not be compared. The last two runs began after all processes had stopped. No fork was run.

At b0a964c, 10,000 seeds of `TestRandomForks` pass, and all but one of 100,000 of `TestRandomFaults`. In seed 75779, a transfer waits 29.75 s at a correct
host while blocks are finalized. The cause is unknown.

## Restarts at cff4e35

One run in the setting of [performance.md](../docs/performance.md#faults), with two kills and two power losses of all 640 on a chain of 18 to 50 blocks. It passed, with
a gap of 1.26 slots with a quorum and 4.95 overall. At bd64f84, 480 validators had failed with 4.94 slots with a quorum.

| Fault | p99, s | Median API open, s | Median `active`, s | First four blocks final, s | Their transfers |
| --- | --- | --- | --- | --- | --- |
| Kill | 10.5 | 1.6 | 4.3 | 4.6, 5.6, 7.7, 9.7 | 0; 2,151; 42,920; 77,181 |
| Kill | 10.6 | 1.8 | 4.5 | 4.6, 5.9, 8.2, 9.6 | 0; 8,067; 45,866; 66,909 |
| Power loss | 14.5 | 3.3 | 6.7 | 7.9, 9.5, 12.0, 13.9 | 1,736; 12,175; 101,720; 52,849 |
| Power loss | 15.7 | 3.9 | 7.3 | 8.5, 10.1, 12.1, 13.9 | 1,606; 23,357; 54,192; 73,943 |

Half of the wait comes after finality has resumed. The first two blocks are nearly empty although 50,000 to 110,000 transfers are pending. The backlog then
moves at 240 to 280 Mbit/s and 40,000 packets/s per machine, against 88 Mbit/s in the steady state, which is probably the tunnels' limit. After a power loss,
most nodes wait for the head count until two slots after their start, and accept no transaction before it.

## The check at c37e85f

Seven runs of 640 validators on one cluster, and a fork on a smaller one. Each had a new genesis, and was checked over all shards with its fault timeline.
All passed. No run was repeated or discarded. Nodes logged at the `debug` level. Later commits were not run on the cluster.

| Run | Faults, in order | Receipts | Longest gap with a quorum, slots | Also exercised |
| --- | --- | --- | --- | --- |
| Processes 1 | 200 restart, slow disks, slow links, slow leaders, kill, power loss | 2,520,000 | 2.30 | |
| Processes 2 | The same, with disks and links at once | 2,079,000 | 2.06 | |
| Processes 3 | As run 2 | 2,079,000 | 2.21 | |
| Network 1 | Five faults at 25 Mbit/s; then, without the limit, a cut of 30 s and 150 offenders | 2,923,200 | 2.33 | 150 penalties in 1.51 slots |
| Network 2 | The same | 2,923,200 | 2.44 | 150 penalties in 2.03 slots |
| Network 3 | The same | 2,923,200 | 1.99 | 150 penalties in 1.50 slots |
| Overload | Proposals and irregular transfers, then a tenfold burst | 2,103,759 | 2.85 | 5 proposals, 20,507 repeated IDs, 2,800 expiries, 15,994 lookups |
| Fork | 7 failover pairs among 64 validators, a partition of 32 s | | 1.41 | 71 valid reports against 40.4%; takeovers within 5.6 s |

No run had a withdrawal, so payouts were not checked on the cluster. After a restart, the gap with a quorum begins only when nodes report two thirds
of the stake as connected. The whole gaps were 4.74, 4.73 and 4.75 slots.

A window runs from 2 s before its fault to the fault's end or, for a restart, to 2 s before the next fault. A kill's window was also summarized from 5 s
before it, and the higher figure is given. p99 in seconds:

| Window | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| No fault | 2.46 | 2.46 | 2.71 |
| 200 restart; the last is `active` after | 2.49; 13.6 | 2.83; 13.3 | 2.48; 12.3 |
| Slow disks and links | 2.45 and 2.52, separately | 4.77 | 2.75 |
| Slow leaders | 2.54 | 2.70 | 3.24 |
| Kill | 12.6 | 12.8 | 11.5 |
| Power loss | 23.1 | 20.2 | 16.6 |
| Cut of 24 s; afterwards | 2.60; 2.46 | 2.67; 2.62 | 2.80; 2.63 |
| Four flaps; afterwards | 2.61; 2.48 | 2.68; 2.58 | 2.90; 2.59 |
| One neighbor lost; afterwards | 3.10; 2.52 | 4.03; 2.48 | 2.68; 2.67 |
| 10% loss; afterwards | 2.84; 2.46 | 2.74; 2.53 | 2.90; 2.63 |
| Pause; afterwards | 2.56; 2.46 | 2.61; 3.40 | 2.97; 4.47 |
| Cut of 30 s, 16 s after the pause; the 27 to 29 s afterwards | 4.70; 2.38 | 5.06; 3.05 | 2.53; 2.77 |
| Offenders, 13 to 15 s after that cut | 2.35 | 2.70 | 2.49 |

What the logs show about the misses:

- **Leaders at the faulty site when the fault begins.** In the two slow cuts, the next three and two leaders were at that site. Each took 0.9 to 2.4 s to replace,
  so the silence of one did not shorten the wait for the next. A leader that is known to be down or behind takes about 0.1 s. The misses with slow disks and links, and with a lost neighbor,
  also begin with a leader there.
- **A power loss is slower than at cff4e35.** The chain was longer (75 to 91 blocks) and the outage up to 1.5 s longer, so the runs do not isolate a cause. But the mesh
  now stays at half of its connections for over 20 s, where it had been full after 6 s. Three quarters of the validators skipped two more views, the second of which failed in
  every run. Up to two further views failed for lack of progress, and none had at cff4e35. The median validator was `active` after 10.3 to 12.2 s instead of 7.
- **Late validators.** One, none and six were not `active` 21 s after the kill. When the loads ended, 25 to 30 s after the power loss, none, one and seven were still
  syncing. All were `active` within 31.8 s. Five of the seven shared a machine that lost about 40% of its CPU time to its host.
- **The burst.** About 26,000 transfers/s settled until the backlog was gone. Transfers sent 20 to 34 s after the burst had a p99 of 24.4 s.
- **A client retries an invalid transaction until its timeout.** During the burst, some transactions with an expiry a year ahead stayed `unknown`. The client
  takes the refusal of a repeat as not final, because a node might forward the first copy until it expires. Two of them had over 150 attempts. No promise covers this.

A rehearsal of the fork at cff4e35 failed through its setup: no node had the second instances' addresses, so the standbys did not reach each other and none took over.
It passed with `dial_overrides`.
