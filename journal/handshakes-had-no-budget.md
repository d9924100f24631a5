# TLS handshakes had no budget

**Found by** a profile of `marrow-lab bench-api --http1 --rate 4000`: handshakes took half of the node's CPU time. They need no token.

**Cause.** Thousands ran at once, beside consensus and admission. The node fell behind and refused payments, and the client dialed more.

**Fix.** A handshake holds a worker from the client's hello until the server's answer, and the workers have half of the cores. While 128 wait, new connections stay in the kernel's queue.

| With `--max-connections 9600`, three alternating runs on crowded cores | Failed, of 56,000 | p99, s |
| --- | --- | --- |
| Before | 29,673; 11,751; 0 | 3.7; 2.6; 2.2 |
| After | 0; 0; 0 | 3.9; 3.1; 3.1 |

**Cost.** Thousands of new connections take longer to open, so the first requests wait.

**What remains.** Without a bound on its pool, the client used up its own 20,000 file descriptors, before and after. Such a client also reaches the node's limit of connections.

**Test.** `TestHandshakeWaitsForAWorker`.
