# Dropped transactions stayed pending after a snapshot sync

**Found by** a tester of version 5, from reading. Tests confirmed it.

**Cause.** The mempool drops all transactions after a gap in the blocks, because the gap may hold their IDs. The ingress did not learn of that. A waiting request lasted
until its timeout, and a lookup said `pending` until the expiry. A client that sent the transaction again was not affected.

**Fix.** A waiting request forwards its transactions again after it has repeated the search. A refusal of that copy is ignored, since the first can still settle. A lookup says `unknown`.

**Tests.** `TestWaitingTransactionIsForwardedAgainAfterASnapshotSync`, `TestDroppedTransactionIsNotPendingAfterASnapshotSync`.
