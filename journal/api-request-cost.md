# The cost of one request

The target is 80 µs of the node's CPU for a transfer in its own HTTPS request, without an HTTP implementation of our own.
**It is missed.** The figures are single runs of `marrow-lab bench-api` with a two-core node, on a shared virtual machine.

| HTTP/2, 16 connections, 4,000/s | CPU per request, µs |
| --- | --- |
| Before | 179 |
| Reads and writes at intervals of 4 ms | 149 |
| Reads at intervals of 20 ms, and writes after at most 10 ms | 111 |
| An empty handler on `x/net/http2`, without pacing | 111 |

The last row decided the design. System calls and the wake-ups of threads cost more than the handler, so no handler could
reach the target. A connection with many waiting requests now reads and writes several at once. That adds up to 30 ms,
and only while 1,024 requests are open on the node. Uploads and idle connections are not paced.

The smaller changes were one frame for a small answer and the end of its stream, no timers per stream, one timer per cohort of
waiters, one growth of the handler's stack, and larger groups of admissions. The HTTP/2 library is about half of what remains.

| Load | Before, µs | After, µs |
| --- | --- | --- |
| HTTP/2, 16 connections, 8,000/s, alternating on a busy host | 183 and 193 | 136 and 135 |
| The same on a quiet host | | 112 |
| HTTP/2, 2,000 connections, 4,000/s | 289 | 219 |
| HTTP/1.1, 4,000/s, `--max-connections 9600` | | 154, without a failure |

Thousands of connections gain little, because each has only a few requests to combine.

## HTTP/1.1

Each waiting request needs its own connection, so 4,000/s need about 8,500. An unbounded Go client also dials for each request
that finds no idle connection. Its handshakes delay the answers, so it dials more, until it meets the node's limit of
10,000. Then 4,265 of 56,000 requests failed, against 21,125 with the earlier, higher estimate of a connection's memory.
A client should bound its pool, or use HTTP/2.

## Reads

`go test ./internal/node/api -bench Reads` times every read on a small network, and on one with 640 validators and 100,000 blocks.

| Request | Small, µs of CPU | Large |
| --- | --- | --- |
| Status | 32 | 20 |
| A balance; 1,000 balances | 18; 1,100 | 21; 1,100 |
| An unknown ID; a settled one | 26; 52 | 16; 190 to 220 |
| 1,000 outcomes | 10,900 | 48,600 |
| A page of entries | 165 to 320 | 3,100 to 4,100 |
| Validators; members | 79; 26 | 1,620; 750 |
| A raw block | 50 | 70,000 for 18 MB |
| The busiest member's statement | 420 | 663,000 for 46 MB |

The costs roughly follow the size of the answer and its proofs, so none of these handlers was changed.

## A second attempt at 80 µs

It is missed too. At 8,000 requests/s on an idle EPYC without IFMA, three alternating runs gave 172, 144 and 125 µs at 08817e49, and 146, 135 and 122 µs at 019225a4, in the order of their pairs.
Larger admission groups, an allocation less per proof and two fewer reads of the clock are within that noise.

One profile on a Xeon, with 133 µs per request:

| Part | µs |
| --- | --- |
| `x/net/http2`: the connection's loop; reading frames, with TLS; writing them; ending a handler | 26; 12; 7; 10 |
| The scheduler, mostly for those goroutines | 11 |
| The node's handler: access rules, limits, decoding, the wait, the proof and the answer | 42 |
| Signatures and admission; consensus and execution | 8; 7 |
| Garbage collection and the rest | 10 |

No function of the handler has over 3 µs of its own. Its memory is cold after a wait of a second.

The libraries alone, with a handler that waits for the next 2 s boundary and writes 1,700 bytes. TLS, 4,000 requests/s, two busy Xeon cores, no pacing, two runs each:

| Server | µs per request |
| --- | --- |
| `x/net/http2` with the random scheduler, 16 connections | 117, 118 |
| `net/http` with HTTP/2 | 135, 129 |
| `net/http` with HTTP/1.1, about 8,000 connections | 89, 90 |

Each exceeds the target before any work of the node. `fasthttp` was not measured, because a dependency of its current release was unavailable. It lacks HTTP/2, so 8,000 requests/s would need 16,000 connections.
The target needs an HTTP/2 server without a goroutine per stream, which would be our own. `SubmitStream` and requests with several transfers avoid the cost.
