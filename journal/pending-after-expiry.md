# An expired transfer stayed pending

**Found by** an independent check of clients' recorded requests, once. Its record is too short to prove the cause. The case below gives the same answers on four processes.

**How it showed.** One node answered `pending` for 14 blocks after a transaction's expiry, and another `expired`.

**Cause.** An expired transfer waits for any other accepted transaction with its ID. It also waited for one whose key had been removed, for up to 5 minutes.
The node also kept only the last transaction per ID, so a lookup said `unknown` although an earlier one was valid. And a waiting transaction of a removed key
stayed `pending` if another of its IDs had an outcome.

**Fix.** The pending table keeps, per ID and member key, the transaction that expires last. An expired transfer or a partial repeat waits only while the ledger
accepts one of them. The others count as [refused](revoked-key-stayed-pending.md), and as before can settle if their key returns before their expiry.

**Cost.** 16 bytes per pending ID, and one ledger check per transaction that such a request waits for, at most once per block.

**Tests.** The three in `internal/node/ingress/replaced_key_test.go`.
