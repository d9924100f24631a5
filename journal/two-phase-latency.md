# Two-phase payments on three sites

## Problem

The goal is 10,000 holds per second on three sites (80 ms, 0.5% loss, CUBIC), with a payee that answers in 1 s. p99 from the send to the payer's final receipt must be within 5 s,
and within 7 s while a site fails. **It is met only in part.** [performance.md](../docs/performance.md#two-phase-payments) has the figures.

## The floor, and a cliff above it

The slowest 1% of holds wait 1.98 s for their block, and the accept is in the next block at best: 3.98 s. One crossing before the first seal, and a proposal and overlapped votes
after the second, add about 0.17 s. So the floor is **4.15 s**. The simulator has 4.20 s at 1,000 per second.

A block's holds reach their payees together, so **20,000 accepts are one burst**. Finality, the payee's stream and that burst's way to a quorum share the 1 s that the payee leaves of the slot.
An accept that misses the seal costs a whole slot, so p99 is below 5 s or near 6.5 s. A miss also feeds itself: the next block is larger, is final later, and delays the next burst. Blocks then alternate
between 25,000 and 97,000 outcomes instead of 60,000.

## Where the time goes

24 validators on 32 cores, 100 accepts per signature, no fault, at aa94369c. This is the run with the median p99 of three, in ms:

| Stage | Least | p50 | p99 | Spent on |
| --- | --- | --- | --- | --- |
| Send to the hold's block | 1,000 and 1,980 | 1,098 | 2,098 | Waiting for the seal |
| Block to the payee | 130 | 628 | 768 | About 290 until finality at a node, of which 60 to 150 wait for the proposal. The rest is the stream, its proofs and the block's 20,000 first receipts. |
| The payee | 1,000 | 1,002 | 1,008 | |
| Answer to its block | | 371 | 2,228 | Waiting for the seal, or for the next one |
| Block to the final receipt | 130 | 501 | 656 | Finality, and the stream of final outcomes |

Such a run took 363 CPU seconds in its 35 s, so the cores mostly wait, and are busy together just after finality. In a profile on 12 cores, a validator took 44 µs per payment: 13 to execute,
of which the B-trees of open payments were the largest part, and 5 for its API. The clients took 150 µs, spread evenly over requests, JSON and proofs. Time on disks and links was not measured separately.

## Changes

The simulator's figures are single runs of `TestTwoPhasePayments -site-validators 18 -hold-rate 10000 -wan-cores 1`, for the clients of the sites that stay up.

| Change | Before | After |
| --- | --- | --- |
| Blocks that a peer will execute omit their later outcomes | A site that was cut off for 8 s had not caught up 16 s later. | 4.8 s |
| Compression omits an accept's derived ID: 22 bytes instead of 49, beside its signature | p99 4.30 s and 6.55 s in the failure. With a signature each, 8.18 and 8.52 s. | 4.24 and 6.19 s; 7.17 and 7.37 s |
| The lab's router writes a burst with up to 8 threads. Real processes, three alternating runs. | Worst 10 s: 7.16, 6.96, 5.89 s | 4.87, 5.95, 4.80 s |

**The first was a product bug.** An outline carried the block's results, which have 2 MB of later outcomes at this load. Outlines are fetched one after another, each over one connection,
and that carries about 250 KB/s between sites. So a block took 9 s to fetch, and a returning site fell further behind. Real runs showed only nodes that fetched one snapshot after another. The simulator's
table of traffic showed 18 sync responses with 41 MB. Backfill stores blocks without executing them, so it still pays that time.

**The third was the lab's own fault.** All clients share one TUN device, and a write to it runs the receiver's TCP. The first guess was crowded cores, but 32 cores shortened the stage only from 0.85 to 0.75 s.
With 12 validators and the clients on 12 cores, the cores are the limit: one run each had 7.01 s before and 6.95 s after, and 6.80 and 6.98 s around a cut.
Earlier figures of `wan/` include this delay in their receipts.

## Not kept

With a signature per accept, the busiest member's node publishes its whole burst over its own few connections to the other sites. Spreading a burst over all disseminators of its site uses more of them:

| Variant | p99 without a fault, s | In the failure, s | Tenfold burst test |
| --- | --- | --- | --- |
| None | 7.17 | 7.37 | |
| From 128 KiB | 6.06 | 6.76 | **Fails**: the backlog fills every disseminator's queue |
| From 40 KiB | 4.24 | 6.36 | Not run |
| Also a first window of 96 KiB instead of 32 | 4.29 | 6.46 | Not run |
| From 40 KiB, unless the node has a backlog (1a4b90e8), three seeds | 4.24, 6.41, 4.34 | 6.96, 6.74, 6.50 | Passes |
| None, with 36 validators | 4.24 | 6.48 | |

The fifth row is the next step. It also applies to a busy member's plain transfers, and was measured neither with those nor on real processes. More validators have more connections, and need it less.

BBR instead of CUBIC did not help with the earlier router: 7.13 s against 6.94 s in one run each. In the power loss it had 7.14 s against 9.33 s.

The first run had 9 validators on 12 cores, a signature per accept, and payees that read all their events. Finality took up to 1.5 s without a fault, and the run did not complete.

## Both scenarios in full

With the earlier router, the worst 10 s without a fault had 6.92 and 10.5 s with 100 accepts per signature, and 6.94 s with one; a failing site gave 6.63, 8.40 and 9.33 s.
With the present router, each file ran three times on 32 idle cores; [performance.md](../docs/performance.md#two-phase-payments) has the figures. No payment was unfinished.
The batched file **passed once**, and otherwise missed only the 5 s without a fault. The file with a signature per accept **failed each time**, by about 2 s without a fault and by up to 0.5 s with one.
Its median is 4.2 to 5.6 s against 3.5 to 3.8 s, which suggests that many more of its accepts miss their block.

## The plain load

Six alternating runs at 20,000 plain transfers per second on four cores cost the generator 22.1 to 22.8 µs per transfer before these changes, and 22.3 to 22.5 µs after them.
