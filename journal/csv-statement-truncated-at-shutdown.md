# A shutdown ended a CSV statement as a success

**Found by** an independent test of the clients.

**How it showed.** After SIGTERM, `curl --fail` and the explorer saved a part of a statement without an error.

**Cause.** The stream took its canceled context for a client that had left, and returned normally.

**Fix.** Unless a write has failed, it aborts a CSV response and ends events with `problem`. The explorer also requires the closing row.

**Test.** `TestShutdownDoesNotEndAStatementSilently`, and the browser test of an interrupted download.
