# Every pending call dialed a restarted node

## Problem

When all 1,000 validators restarted, the load generator made up to 140,000 attempts per second. For four seconds after the nodes were back, a failed attempt took 1 to 2 s, and receipts for the first two blocks
were fetched up to 4 s late. `net/http` starts a dial and a TLS handshake for each request that finds no connection, also with HTTP/2, which then keeps one. A gateway with 5,000 payments per second would start 25,000 handshakes after an outage of 5 s.

## Options

| Option | Verdict |
| --- | --- |
| A longer backoff | It delays the return from every short outage. |
| `MaxConnsPerHost` | HTTP/1.1 needs a connection for each waiting request. |
| Release the other calls at the first response | A submission is answered only with its block, so they would all miss that block. |
| **After a failed dial, one request dials, and the others share its failure or follow once it has a connection** | Built, as `redialGate`. A canceled request passes the dial on. |

## Result

In a test, 80 requests make one dial. On the cluster, the generator's own lag during a run with such a restart fell from a p99 of 1.7 s to 0.1 to 0.4 s; those runs had twice the cores for the load, so that is not this change alone.
**The payments' p99 did not improve.** It is decided by the members whose nodes start last, and by admission; see [where-the-time-goes.md](where-the-time-goes.md#a-restart-of-all).
The number of attempts is as high as before, since a shared failure is still an attempt.
