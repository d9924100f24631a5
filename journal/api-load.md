# One node under many clients

Figures are from `marrow-lab bench-api --duration 10s` on a quiet 32-core EPYC, as the range of three runs that alternate with c1218f3.
The node has two CPUs. In series A, the clients and the three other validators share six more, and four such runs share the machine.

## One transfer per request

The roofline at 8,000/s is 250 µs per request. c1218f3 spent 290 µs: a lone signature check, a loop event, stack growth and garbage collection.

| 8,000/s from 16 HTTP/2 clients, series A | Failed | p99, s | Node CPU per request, µs |
| --- | --- | --- | --- |
| c1218f3 | 28-40% | 2.84-3.43 | 211-224, with the refusals |
| All changes | 0 | 2.57-2.75 | 169-179 |
| Without admission in groups | 0-14% | 2.25-3.81 | 210-236 |
| Without waking the oldest first | 0 | 2.80-2.83 | 165-180 |
| With Go's default HTTP/2 write scheduler | 0-0.2% | 2.98-3.76 | 183-200 |
| Without GC headroom for stacks (RSS 507-532 MiB, against 701-874) | 0 | 2.68-2.98 | 182-199 |
| All changes, one client and one connection | 0 | 3.38-11.4 | 160-180 |
| One client through `SubmitStream` | 0 | 2.10-2.11 | 36-39 |

Wrong guesses. Batching signatures was expected to be most of the gain. After it, a third of the profile was garbage collection, because the
node's GC percent assumed a heap without pointers, and 14% was TLS handshakes: a Go client whose connection has reached the stream limit dials once per
further request. The default write scheduler visits every open stream per frame, so a high limit needs another one. The only way to select
it is a deprecated field of `x/net/http2`, whose own schedulers are not built with Go 1.27 by default: measure again on that upgrade.

About two thirds of what remains is the HTTP/2 server, system calls and the Go runtime. A transport of our own was not built.

`SubmitStream` combines transactions in the client. A full-duplex endpoint was not built: at 100 requests/s it could save 2% of a core plus the
base64, default nginx buffers request bodies, and it would need a second failover policy.

## A flooding member

| 200/s beside a flood of 600,000/s in transactions of 1,000, series A | Others refused | Their p99, s | Flood accepted per second |
| --- | --- | --- | --- |
| c1218f3 | 35-47% | 2.05-3.16 | 232,000-293,000 |
| Every queue and limit shared fairly among members | 0 | 2.74-2.84 | 234,000-268,000 |
| The same with 131,072 pending transfers in all, and a hard cap at twice that | 0-15% | 2.20-2.31 | 103,000-124,000 |

Fair queues end the refusals, but everyone still waits for a block of 500,000 transfers. A lower limit fixes that, but its hard cap refused
the others again, because requests that had passed the check were still queued. The quota is now checked when a request leaves the
queue, there is no hard cap, and the lower limit binds one member only while others use the node, so a firm's own node keeps its full rate.
With one signature per flood transfer, the count alone left p99 at 3.8-4.7 s (c1218f3: 3.0-3.4 s), so the limit also weighs bytes.

## Subscribers and readers

| 4,000/s, series A | c1218f3 | Shared chunks, and one core for bulk reads |
| --- | --- | --- |
| 250 subscribers: share of the feed; p99, s; cores | 36-37%; 2.08-2.09; 1.47-1.48 | 100%; 2.11-2.83; 0.83-0.87 |
| 48 readers: p99, s; MiB/s | 2.29-2.61; 99-100 | 2.09-2.12; 151-174 |

The feed now costs its system calls and encryption. Its 250 writers became runnable together with a block's receipts, so only four per core now write at once.

## Result

Series B has all changes, and gives the clients and the other validators 14 CPUs.

| Load | c1218f3 | Now |
| --- | --- | --- |
| 8,000 single requests/s | 28-38% failed, p99 2.89-3.07 s | None failed, p99 2.60-2.62 s, 163-181 µs |
| Flood in transactions of 1,000 | See series A | None refused, p99 2.13-2.18 s; the flood gets 69,000/s |
| Flood with one signature per transfer | 64-66% refused, p99 3.32-3.83 s; the flood gets 76,000-79,000/s | None refused, p99 2.09-2.11 s; the flood gets 24,000/s |
| 250 subscribers | See series A | The whole feed, p99 2.06-2.07 s |

Single requests miss the goal of 2.4 s. More CPUs for the clients changed little, so they were not the cause. On a busy machine, a collection
took 0.4 s of every 5 s, which is the likely one. Without waking the oldest first, p99 was 2.79-2.93 s. Without groups it was 2.37, 2.46 and 3.65 s, with
0, 2 and 3,902 failures and 208-217 µs; why two of those runs beat the grouped ones is not explained.

## The order of responses

A block's 16,000 responses take about a second, so p99 depends on answering the oldest first. Two things broke that order. The random write scheduler
shuffled one connection's responses. And the 2.5% of requests that arrive between a seal and its finality were woken last by the block that they missed, so they
registered again behind a second of newer ones. p99 at 8,000/s on Zen 4, whose speed varied with the work on other cores:

| Version | 16 clients, s | One connection, s |
| --- | --- | --- |
| Before, 166-170 µs per request | 2.78 | 6.00 |
| Lowest stream ID first, 166-173 µs | 2.57 | 2.57 |
| And earlier waiters first, 132-144 µs | 2.22, 2.31 | 2.30, 2.40, 2.43, 2.44, 2.46 |
| The same on the busy machine, 171-194 µs | 2.47, 2.57, 2.65, 2.70 | 2.78, and one collapse |

At equal cost per request, the second change has no measurable gain. The goal of 2.4 s is met only by 16 clients on the quiet machine.

In the collapse, 82% of the requests timed out while the node was mostly idle. Once a Go client has used up the connection's window of 1 MiB, every
update and response wakes all of its waiting requests. Pausing the node for a second reproduced it: 56% failed, with a p99 of 20 s. With a window
of 16 MiB, 5% failed, and p99 was 3.7 s.

## Repeat at cff4e35

Three runs on an idle Zen 3 machine, alternating with c1218f3, whose node ran under the new lab. Several loads ran at once on separate cores. Failures include the 4 s of warm-up.

| Load | c1218f3 | cff4e35 |
| --- | --- | --- |
| 8,000 single requests/s | 28, 32 and 27% failed; p99 3.52, 2.98, 2.94 s | None failed; p99 2.36, **2.48**, 2.33 s |
| 200/s beside the flood | 18, 54 and 49% refused; p99 4.93, 3.14, 2.09 s | None refused; p99 2.16, 2.15, 2.14 s |
| 250 subscribers | 37, 39 and 43% of the feed | The whole feed; p99 2.09, 2.16, 2.06 s |
| 48 readers | p99 2.53, 2.57, 2.63 s | p99 2.09, 2.08, 2.09 s |

The flood sent c1218f3 all of its 600,000 transfers/s, and cff4e35 only 456,000/s. The probable cause is its limit of 2,048 open requests, so that row is shown at the lower rate only.
