# Sync: replay at once, and a snapshot beside it

## Problem

A node may be one block or years behind, and cannot tell which from peers' unverified claims. A snapshot's chunk
hashes are not in the chain: only the complete state can be checked against a finalized root.

## Decision

Replay starts at once and never stops for a snapshot, so false heights and false snapshots only waste bandwidth.
The price is replay that the snapshot then supersedes: 9 blocks in the cluster run below. Stalls are handled by a
second request to another peer, not by a short timeout, which would fail large blocks on slow links.

Snapshot heights are a function of finalized headers. A fixed interval would either write the whole state often on
an idle chain or replay too much on a busy one. A count since the node's own last snapshot would give each node
different heights, and so no parallel download. Neither was built.

## Failure: the majority of offers

The first version (commit 5931825) took the most widely offered snapshot and gave failed peers a backoff. With three
faulty peers and one correct one it installed nothing in 40 slots, in two ways. The faulty peers took turns through
their backoffs and were always the majority. Or they copied the correct chunk hashes with a proof from an era that does
not exist, and the timeout was charged to the correct peer too. Now a failed proof is charged only to its sender,
failures are counted per node until a restart, and only the offers of the peers with the fewest compete.

## Measurements

A shared 32-core AMD EPYC VM, 10 million accounts, real BLS and disks.

One run of five `marrow` processes at 12,000 transfers/s for 150 s, with `marrow-lab run`. The load average fell
from 56 to 6. The snapshot had 108 MB.

| Case | Result |
| --- | --- |
| Restart 31 blocks after a snapshot, the worst case | Replayed in 1.9 s; `active` 5.4 s after the kill, 1 s of downtime included |
| Empty disk | Snapshot installed 1.2 s after the start; `active` after 3.4 s |
| Wait for receipts, with the snapshots and both faults | p99 2,085 ms, maximum 2,189 ms, no missed slot |

`go test ./internal/replica/blocksync -bench Sync -benchtime 1x -count 3` uses 191 blocks and uniformly random accounts.
Server and client share one thread. The load average fell from 427 to 40.

| Case | 4,000/s | 12,000/s |
| --- | --- | --- |
| Restart, worst case | 1.6, 1.4, 1.4 s | 2.4, 1.9, 2.0 s |
| Replay of 382 s of chain | 6.3, 7.2, 5.9 s (53 to 65 times the chain's speed) | 11.1, 13.4 s; the third run hit the time limit |
| Empty disk | 4.0, 4.1, 6.3 s | 16.2, 14.6, 13.8 s |
| Snapshot write | 0.37, 0.34, 0.39 s for 100 MiB | not reached |

At 12,000/s the benchmark's empty disk is slower than pure replay. Its virtual clock charges a block's execution
like one chunk, so the concurrent replay got through 131 blocks before the snapshot arrived, against 9 on real
processes. The row is an upper bound. It also shows what concurrent replay can cost a node with one core and a slow link.

## Sources of proof steps

On a chain of 4,224 eras where 62 of 64 validators were still backfilling, an empty node was not `active` after 80 s in two of three runs. It asked only the snapshot's
sources for the steps, and they lacked the era proofs. With all peers as sources, ten runs took 3.4 to 5.6 s.
