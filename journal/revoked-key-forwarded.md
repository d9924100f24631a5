# Transactions of a revoked key were forwarded until they expired

**Found by** an independent test of the API.

**How it showed.** A node sent such a transaction to all validators again after each block, for up to 5 minutes, and suspended each disseminator for losing it.

**Cause.** The mempool took every transaction without an outcome for lost, and never checked it again.

**Fix.** Before it repeats a transaction, it checks its key, approvals and size against the finalized state. A refused one is not forwarded, and counts neither
against the disseminator nor as overdue. It stays in the pool and is checked after each block, because the key can be added again.

**Cost.** One check without signatures per lost transaction, and per refused one and block. A refused one uses its member's quota until it expires, as before.

**Test.** `TestTransactionIsNotForwardedWhileItsKeyIsRevoked`.
