# The size of batches between sites

## Problem

At 30,000 transfers/s, [1,000 validators with one virtual core each](where-the-time-goes.md#30000-transferss) ran out of CPU time. A block had about 1,000 batches of 60 transfers.
For each batch, every validator checks a signature (64 µs), builds a tree (60 µs), reads, relays and writes it. That was about a quarter of the profile, and the tunnel and the kernel add to it.

Batches were this small on purpose. Between sites, 20 KiB fit TCP's initial window once compressed. They grew only beyond blocks of 10 MiB, and those near the seal stayed at 9 KiB.

## Options

Each figure is one run of the simulator's peak load, with 24 validators on three sites, unlimited links and cores. The number of batches depends little on the number of validators: 70 had 759 and 344 before.
The p99 of such runs varies by 0.2 s.

| Bulk batches, up to 60 KiB | Near the seal | Batches per block at 30,000/s; messages per validator | p99, s | At 12,000/s |
| --- | --- | --- | --- | --- |
| Block/512 (before) | 9 KiB | 690; 983 | 2.38 | 325; 516 |
| Block/128 | 9 KiB | 444; 690 | 2.45 | |
| Block/128 | 20 KiB | 373; 607 | 2.37 | 230; 403 |
| Block/64, up to 80 KiB | 20 KiB | 351; 585 | 2.43 | |
| Block/128 | Block/256, from 9 to 20 KiB | 375; 608 | 2.36 | 255; 435 |
| **20 KiB + (block − 5 MiB)/96** | **9 KiB + half of that growth** | 380; 620 | 2.61 | As before |

Three more seeds of the first and the last row had 661 to 664 batches against 359 to 369, and a p99 of 2.36 to 2.42 s against 2.36 to 2.43 s.
While a site is cut off, the four seeds had 2.45 to 2.87 s against 2.66 to 2.97 s. So the change may cost 0.1 to 0.2 s there, where cores are unlimited.

## What failed

**A fixed share of the block overflows narrow links.** I assumed that links that carry a large block can queue a 128th of it. But on full links the block's size is the link's capacity, and a relay sends up to eight copies at once.
`TestBacklogOfATenfoldBurstDelaysNoLaterTransfer` has links of 12 Mbit/s. Its p99 was 2.34 to 2.53 s in 11 seeds before, and 2.37 to 3.57 s in 12 seeds with block/128.
So batches now grow only beyond 5 MiB per block, which is more than links of 20 Mbit/s carry. That gives up the gain at 12,000/s, where cores are not the limit. Full links of 40 to 60 Mbit/s were not tested with large batches.

No measurement tells full links from busy cores: both delay probes and confirmations. So congestion cannot select the size.

**Three of those seeds first had 6 to 15 s, by a fault of the simulator.** Its client sent a transfer to a second host after three slots, and put it into that host's pool although it was final there.
A real ingress answers with the receipt. The host forwarded it for the rest of the run, and suspended one disseminator after another. The client now asks as the other simulated clients do.

**BBR for the node's own sockets**, instead of the machine's default, gained nothing in one crowded run of `wan/site-failure.toml`: 3.05, 2.73, 3.72 and 2.95 s in its four windows, against 2.92, 2.70, 3.01 and 3.12 s with CUBIC. It was dropped.

## Confirmations can tell wide links from busy cores

Among 640 validators at 14,000 transfers/s, a third of the CPU time was per batch: 0.75 µs per transfer for its signature, 0.7 for its tree, 1.6 for reading and sending, and 1.1 for wake-ups.
The claim above, that no measurement tells full links from busy cores, holds for typical delays and not for the shortest. Busy cores delay most confirmations, but a narrow link delays all of them.
So a disseminator scales the size of a batch by the time to its second confirmation from another node, and keeps a decaying maximum of what would take a hundredth of a slot.

| Simulator, 40 validators on three sites | Batches per block, before | After | p99, s, before and after |
| --- | --- | --- | --- |
| 14,000/s on 250 Mbit/s | 399 | 240 | 2.23, 2.23 |
| 12,000/s on 40 Mbit/s | 339 | 345 | 2.27, 2.26 |
| 5,000/s on 12 Mbit/s | 154 | 154 | 2.61, 2.61 |

On separate machines, 640 validators at 12,000/s went from about 450 to 350 batches per block. With [the schedule of admissions](admission-schedule.md), a transfer fell from 14.8 to 13.5 µs, in one run each.
The gain is smaller there, probably because the tunnels and crowded cores leave few confirmations within 7 ms.

**Larger batches suffer more from loss.** The first version also grew them under small loads, and `TestSiteFailure/lossy` at 1,000/s went from 2.3 to 2.9 s to 2.2 to 3.1 s in six seeds. Growth now starts at blocks of 1.5 MiB.
At 14,000/s, with 10% loss at one site and CUBIC, the median of eight seeds is 3.5 s instead of 3.2 s. The worst was 6.2 s instead of 8.2 s.
