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
