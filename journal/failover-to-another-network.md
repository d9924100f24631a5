# A failover led to another network

**Found by** an independent test of the clients.

**How it showed.** `watch --genesis` printed a test network's credit after its first node restarted.

**Cause.** Only the first status was compared with the genesis.

**Fix.** Responses have `Marrow-Genesis-Hash`, which the Go client and the JavaScript example check each time. Without a genesis, the Go client expects the first hash that it saw. A node of an earlier release lacks the header, so the Go client reads its status, again after each failure.

**Test.** `TestFailoverNeverReadsAnotherNetwork`, and a test of the JavaScript example.
