# Clients stayed on a node that had lost its peers

**Found by** a tester of version 5: `client-stays-on-unready-node` and `javascript-client-exits-with-13`.

**How it showed.** HAProxy had removed a node, and 103 s later a gateway still answered 202, and `watch` missed payments. The JavaScript example exited with 13 if a proxy closed its connection.

**Cause.** Every retry reused one HTTP/2 connection. In Node.js 20, that `fetch` never ends, and the timer of `AbortSignal.timeout` does not keep the process alive.

**Fix.** A client with one URL checks its node's readiness after a failure and during a long request, at most every 5 s. If the node is not ready, it retires the connection.
It cancels the requests on that one only if the new connection reaches a ready node. The example has its own timer. It also keeps the path of a URL.

**Rejected.** A node that closes its connections when it is not ready would make all clients dial again in every stall of the network.

**Tests.** `TestRequestLeavesTheConnectionOfARemovedNode`, `TestStreamLeavesTheConnectionOfARemovedNode`, and `api.test.js`.

**Cost.** With one URL and HTTP/2, a stream costs a status request every 5 s, and a stall one handshake every 5 s.
