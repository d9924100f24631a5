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
