# The gateway's speed

## Problem

A gateway on two cores must carry 5,000 single pacs.008 per second, and add at most 50 ms to p99. That allows 400 µs of CPU per message.
The first version needed 255 to 328 µs, so it carried the rate, but it added 479 to 769 ms.

## What decides p99

A payment waits for the next seal, so the slowest 1% are the 100 that just missed the previous one. Two delays add to them: the time from the hub to the node, which makes more payments miss a seal,
and the time from finality to *their* answers. The other 9,900 answers of a block take half a second, which is harmless only if they come later.

The benchmark sends a thin control stream straight to the node, in the same blocks, because finality itself varies by 30 ms between blocks.
With `-v` it prints both delays for each block. Without that split, the first attempt below was guesswork.

## Attempts

Added p99 in ms, each figure from one run of 10 to 16 s.

| Step | Runs | CPU per message |
| --- | --- | --- |
| Batches of 5 ms | 479, 614, 769 | 255 to 295 µs |
| Parsing on workers, one collection per block, smaller buffers, and finished batches resumed oldest first | 300, 372, 526 | 202 to 224 µs |
| A batch also waits up to 100 ms for older ones; batches of 50 ms early in a slot (Xeon) | 102, 309 | 241 to 250 µs |
| A batch keeps its turn until its answers are written; reads every 4 ms instead of 20; receipts built on demand; no collections in the load generator | 35, 42, 47 | 233 to 247 µs |

Rows without a remark are from AMD EPYC cores, and in the last, three networks shared the host.

**The wrong guess** was that resuming the goroutines in order would order the answers. An HTTP/2 answer passes through its connection's goroutine twice, for the header and for the body.
Thousands of younger headers queued before the oldest body, so the answers ended breadth first, and the oldest came up to 400 ms late. The write scheduler, which prefers old streams, never saw those bodies.
The handler now flushes before it ends its turn, at the cost of a third frame. A turn ends by itself after 5 ms and 0.1 ms per request, so a client that does not read blocks nobody.

## Each change alone

The final version, with one change removed:

| Without | AMD EPYC | Intel Xeon | CPU per message |
| --- | --- | --- | --- |
| Nothing | 35, 42, 47 | 27, 27, 81 | 233 to 247 µs |
| Turns | 203, 244, 267 | 259, 289, 306 | The same |
| The wait for older batches | 63, 67, 1,519* | 33, 55, 70 | The same |
| The collection per block | 98, 140, 358* | | 230 to 259 µs |
| Workers | 24, 78, 4,578* | | 240 µs, and 40 MB more |
| Large batches early in a slot | 31, 46, 46 | | 243 to 268 µs |

\* The host took CPU time from these three runs, and the gateway fell behind. So two cores have little to spare at this rate.

Workers and large batches give no clear gain in p99. They remain for memory and for CPU time, of which the node saves some too.
Reading every 20 ms, as a node does, made payments miss the seal by 10 to 30 ms more than the control stream; with 4 ms it is 5 to 15 ms. Reading at once cost about 35 µs per message, in one run.

With Go's default, a collection came at any time and marked up to 10,000 waiting stacks, which took 19% of the CPU time with the assists. A quarter of a slot after a block, few requests wait,
and no payment is near a seal. The heap may grow by 640 MiB until then.

## Other loads

Further runs of the final version, of 12 to 20 s on the Xeon cores:

| Load | Result |
| --- | --- |
| 5,000/s | 29, 31, 32 and 35 ms added |
| The same with SoftHSM | 42 and 34 ms. A batch needs one signature, so under 100 per second suffice. No higher rate was tried. |
| 6,500/s | 40 ms, with 78% of both cores busy |
| An inbox with 2,000 pacs.008/s | 115 µs per event. The last is parsed by the hub 0.74 s after its block's time. |
| 2,000 instant payments/s, accepted through a second gateway | p99 4.1 s. 379 µs at the payer and 449 µs at the payee, which looks each payment up before and after its answer. |
| 5,000/s under HTTP/1.1 with TLS | Failed. Over 10,000 connections were opened at once, the gateway fell behind by up to 3 s, and the load generator ran out of file descriptors. |

## What remains

Of 240 µs, parsing and routing take 80, HTTP/2 and TLS about 80, the collector 12, signing and verifying 12, and the status report 11.
Not tried: pausing the parsers during a block's first answers, since new requests then have a whole slot to spare.
