# A snapshot on request, while no quorum votes

## Problem

`long/erased-stake.toml` erases 40% of the stake at 4,000 transfers/s, on links of 25 Mbit/s. Payments stopped for 16 to 21 s, and the deadline is 16 s.
[Earlier work](catch-up-rate.md) had filled the links, and called 12.8 s their limit: a snapshot of 21 MB, and the 21 blocks after it with 17 MB.

That limit was wrong. A transfer takes about 100 bytes in a block, but only its 16-byte ID in the state, where it replaces an older one. A snapshot at the tip
has the same 21 MB, so the blocks after the scheduled snapshot are pure overhead. One snapshot takes 7.2 s.

## Options

| Option | Result |
| --- | --- |
| Snapshots every 8 blocks | Not built. Every node writes four times as much, always, for a rare fault. |
| Serve the increments | Not built. They begin only at 80,000 transfers, differ between nodes, and need a second kind of download. |
| Every node writes a snapshot when finality stalls | Not built. A stall is detected after a slot or more, when the download of the old snapshot has begun. After a partition or a common restart, 1,000 nodes would write one that nobody needs. |
| The requester asks for a current one | Not built. A node that has just started sees no quorum in any case. While blocks are finalized, the sources have different tips, and so different snapshots. |
| **A source writes one when a probe arrives and no quorum votes** | Chosen. The tip then stands still, so all sources write the same bytes. |

It is the state before the tip, because only that has its root in a final block. `Commit` keeps that view, which copies nothing. The probe waits for the write, in a shard of its own.
A refusal would have cost two slots, until the next probe. A scheduled write that is under way loses its pacing instead.

A peer can cause one write per height, and only during a stall. The threshold compares the write with the replay that it saves on a fast link: by estimate, 10,000 transfers take as long as 5 MiB.

This replaces the snapshot that a node wrote at its start if it had missed one. That served the same purpose, but only after a restart of the source, and on every node.

## Results

One run each, on reserved cores of a busy machine. "Before" is from the earlier entries, so the runs did not alternate.

| Run | Before | After |
| --- | --- | --- |
| `long/erased-stake.toml`, longest gap in finality | 16.2 to 21.2 s | 11.1 s |
| `long/old-backups.toml`, with the outage | 12.4 to 22 s | 9.9 s |
| Four validators behind TCP proxies of 25 Mbit/s, two of them erased after 1.6 million transfers | 184 s in version 4 | 11.9 s |

After its start, an erased node took 0.8 s until the download began, 8.2 s to download and install the snapshot, and 1.5 s until it was `active`.

| Member | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Longest gap between receipts, s | 14.3 | 14.9 | 11.2 | 11.1 | 13.8 | 14.9 | 11.2 | 11.1 |

The validators of members 0, 1 and 5 were erased. Those members, and member 4, got their first receipts one or two blocks later. The cause was not traced.

The simulator's chains are too small to reach the threshold. With the threshold at one transfer, 400 seeds of `TestRandomFaults` wrote 277 such snapshots, and passed.

## What remains

The download still grows with the state. At 12,000 transfers/s the IDs alone take 21 s on such a link. `TestErasedStakeMeetsTheDeadlineOnNarrowLinks` has a download that is too long, and still fails.
A validator could approve empty blocks without the IDs, but no payments.
