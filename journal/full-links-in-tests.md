# Full links and arbitrary messages in tests

## Problem

469af79 collapsed on nearly full links, and neither test tool showed it. With 64 validators on 40 Mbit/s, the lab's proxies gave a p99 of 2.6 to 3.1 s where the kernel's TCP
gave 9.6 s. A proxy slows its reader and drops nothing. The simulator gave each connection a fair share of a link with an unbounded queue, so a vote never waited behind another
connection's batches. Its adversary had one hand-written behavior per known attack, and none for most message kinds.

## The simulator's network

Each direction of a link is one FIFO queue that drops above 100 ms. TCP runs packet by packet with CUBIC, RACK, tail loss probes, and the socket options and send queues of `p2p`.
Acknowledgments use the links too. No constant was fitted: each is Linux's or `p2p`'s.

All figures are for the replica of 469af79 at 12,000 transfers/s, from single runs. Triples are p99 before, during and after a fault of 30 s.

| Links | Kernel's TCP, 64 validators | Simulator, 24 | Simulator, 64 |
| --- | --- | --- | --- |
| 100 Mbit/s | 2.5, 2.5, 2.8 s | 2.9, 2.8, 2.7 s | 2.4, 8.1, 2.4 s |
| 40 Mbit/s | 3.3, 3.6, 9.6 s; in the new lab 3.6, 3.2, 13.7 s | 3.2, 3.4, 6.3 s | Not run |
| 25 Mbit/s | Median 5 s before the fault; a gap of 31 slots | 7.6 s; 14 slots | 5.5 s; 22 slots |
| Two sites lose their link | p99 16 s, and 44 s on separate machines | 80 s | Not run |

The 8.1 s is one gap of 4.1 slots, whose cause was not examined. The simulator's load lasts for 50 s after the fault, and the real one for 70 s. It has no client
traffic on the links, no handshakes, and does not replace stalled connections.

Real time was the obstacle, since one thread verifies every transfer once per validator: 4 s per simulated second with 64. Scaling the rate and the links down would not scale
packets or the replica's own sizes. So the load has the same bytes in a ninth as many transactions, with full memos: about 1 s per second with 24 validators. A run still writes 190 MB per
validator. The first memos were incompressible, which hid the gain from compressing batches. Ordinary transfers compress to 54%, and the memos now have that redundancy.

The CPU model charges per message, byte and transfer. Its costs are estimates from the measured total per transfer, and were not calibrated on a saturated node.

## The lab's network

A router process carries packets between TUN devices, and reads the conditions file that the proxies read. So faults and the checker's timeline are the same for both.
It is not in the load generator's process, whose bursts of receipt checks would delay packets. With 64 validators at peak load it takes 3 cores, mostly in the kernel.
Proxies remain because they need no root. Their bandwidth cap is gone.

## The adversary

| Option | Result |
| --- | --- |
| A generator for each kind | Rejected: it repeats over 50 layouts, most of them private to their packages. |
| Reflection on the registered message types | Rejected: it needs a hook in `loop`, and cannot see into nested payloads such as segments and responses. |
| Variants of recorded messages | Chosen. |

A variant is another recorded message with the current request ID, a crossover of two, or a message with one changed field. Integers are found by their leading zeros, and get
neighboring and extreme values. The recipient's own decoder selects the valid ones, and the others do not close the connection. Only signed and rare kinds need code.
Invalid proofs get a sender ignored for 32 slots, so each adversary varies only some kinds, and three in ten edit no field.

Limits: a variant does not change a list's length, except by taking another message. A response reaches its decoder only if the recipient asked the adversary.
The archive's block exchange is in package `node`, so no simulated replica handles those two kinds.

A seed took 0.27 s of CPU time before, and 0.36 s after. The first version passed 1,200 seeds on the old batch path, whose known faults need thousands of messages of
one kind. Half of the floods therefore use the four kinds that make recipients hold or fetch data, and half of the runs divide the tuning values by 16 or 1,024.

Two failures of the first sweep were errors of the new checks. A snapshot sync empties the pool, and clients must submit again. A node that lacks the last block
still counts its transactions against the quota.

The next sweep found a halt in catch-up. Replay planned a range from the old tip while a snapshot was being installed. The range ended above the snapshot, so it was kept, and every peer
refused it because its first block was pruned. The validator never advanced, and the quorum needed it. Replay now drops a refused range that starts below the tip.

## The sweep of 2698446

| Seeds | Cause | Change |
| --- | --- | --- |
| 26992, 36442 | A faulty leader alone held a certificate(F), and built on it. A validator that ignored this leader's proofs did not adopt the certificate, but executed and approved the block. Its watermark then excluded every source that a correct leader knew. | The approval waits until the validator's own proofs have reached such a source. |
| 33705, 64747 | A lagging node's blocking fetches were retried without end, and filled the window. Replay, a live fetch, had no share of it. | Live fetches get a fixed share too. |
| 60075 | Retries of pruned ranges always preceded the first request for a snapshot's proof. | Retries and first attempts alternate. |
| 56508 | The check took connections that a fault had just reset for deferred dials. | A reset ends the connectivity, as it does without deferred dials. |
| 7192 of `TestRandomForks` | With half of the stake faulty, a permit targeted an ancestor of the finalized tip. After a restart, rule 13.4 dropped the approval that rested on it. The check of claim 2 excuses that only for a block on another branch. | None. The votes did not conflict. |
