# Leaders that are down or slow

## Problem

With 640 validators on three sites and 30% of the stake cut off, 16 blocks took 34 views and p99 was 7.2 s. With slow disks or links at that site it
was 5.9 and 11.3 s. A p99 of 3 s over a 30 s fault allows 0.3 s of traffic above 3 s, so one block may be about 0.7 s late, once.

The first guess was that dead leaders cause this. They explain only 7 of the 18 extra views, since 16 blocks at 70% need 23. A view that is skipped
when it opens costs one round trip and an fsync, and a view opens about 1.5 s before its seal, so that is free. The expensive view changes are late ones.

## Options

| Option | Verdict |
| --- | --- |
| One timeout certificate skips several views | Not built. Rule 13 rests on "the key signed in no view above `w+1`". With jumps of `k`, every restart would have to sit out `k` views. |
| The leader lists the live validators in its block | Not built. A faulty leader would choose its successors. |
| Draw from the signers of the last certificate | Not built. Nodes can hold different certificates for one block, and would never agree. |
| Each validator times out, at once, a leader that its failure detector calls down, behind or slow | Chosen. It needs no agreement, and a censor cannot make a quorum suspect a healthy leader. |
| Redraw leaders whose votes the last `K` finalized blocks lack, as Carousel does | Chosen with `K` = 16. |
| Penalize failed leaders in the ledger, as Shoal does | Kept local instead, as suspensions. With 190 faulty validators each leads at most once in 30 s, so no record of individuals can help there. It helps small networks and long faults. |

Leaders choose which votes a block records: a censor omits a third of the stake from its own certificates, and from the late votes in its own block.
The window must be long enough to contain two correct leaders in a row. The share of turns is from a million draws of that model. The p99 is the
median and the worst of 8 seeds of `TestPeakLoad` (48 validators, 300 transfers/s, a 24 s cut, no CPU cost), before batches had their own
dissemination.

| `K` | Turns of censors with 30% | With a third | p99 during the cut |
| --- | --- | --- | --- |
| 2 | 37.1% | 42.3% | 2.36, 2.50 s |
| 4 | 33.1% | 37.7% | |
| 8 | 30.5% | 34.3% | 2.36, 2.42 s |
| 16, which is longer than the cut | 30.04% | 33.36% | 2.37, 2.47 s |

So a short window gives censors turns and clients nothing. The long one only stops a lasting outage from costing view changes in every third slot.
An absent validator's draw is repeated, and all other draws stay as they are, so nodes with different tips agree about almost every view.

## Timeouts

| Change, same runs | Cut | Slow disks | Slow links |
| --- | --- | --- | --- |
| One failure detector that knows slow peers | 2.56, 2.68 s | 2.56, 2.73 s | 2.52, 2.60 s |
| Also skip slow leaders, and wait longer for a sealed block | 2.54, 3.14 s | 2.55, 2.71 s | 2.52, 2.54 s |
| Also a collector at each site ([vote-collection.md](vote-collection.md)) | 2.37, 2.47 s | 2.37, 2.43 s | 2.39, 2.43 s |

The second row shows no gain at this small load, where a slow validator keeps up with the chain. It rests on arithmetic: at 12,000 transfers/s a
10 Mbit/s link or a 1.25 MiB/s disk cannot keep up at all.

Suspensions show in small networks, where a faulty leader soon leads again. With 30% of the stake stalling in each of its views, the longest of 5,000 gaps
between finalized blocks is 1.7 slots for one key and 2.3 for three (`BenchmarkFinalityGaps`). [simulator.md](simulator.md) records 6.7 and 6.9 without them.

The first version doubled the limits for a sealed block. At the largest backoff one view then lasted 4 slots, and a seed missed the 8-slot deadline:
the quorum needed a restarted validator, which had to skip two such views. The extension is now fixed, not scaled. Validators also announce the last view
that they skip, so a view that cannot give a permit ends at once. That replaced the broadcast of a recovering leader's timeout.

## The failure detector

A moving average over all probes was the old estimate of the round trip. Answers to a probe of everyone arrive in order of their delay, so it always ended at
the slowest peers. The estimate became the mean of each peer's minimum, plus the median excess over that minimum. A slow minority moves neither term,
general overload moves the second, and a distant validator is not called slow. [minority-influence.md](minority-influence.md) weights both by stake.
