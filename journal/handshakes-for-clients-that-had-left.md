# A crowd of TLS clients kept a node from accepting any

**Found by** a tester of [the budget of handshakes](handshakes-had-no-budget.md), before its release.

**Symptom.** 8,000 clients connected at once to a node with two crowded cores and a 4,096-bit RSA key. Like the Go client, they ended a handshake after 15 s and dialed again. Most never got a connection.

**Cause.** The kernel's queue holds 4,096 connections, which took longer than the clients' timeout. The node signed for each in order, although its client had left.

**Fix.** Once a handshake has its worker, the node peeks at the socket, and ends the handshake if the client has closed it. That costs one system call. Windows has no such check.

| One run each | Failed, of 16,000 requests | Duration, s | The node's CPU time, s |
| --- | --- | --- | --- |
| 6412435f | 0 | 37 | 73 |
| With the budget | 9,023 | 182 | 306 |
| With the fix | 0 | 36 | 66 |

With a 2,048-bit key, 9,500 clients need 18 s, and 11 s with 6412435f, which gives handshakes all cores.

**Test.** `TestHandshakeOfAClosedConnectionIsNotAnswered`.
