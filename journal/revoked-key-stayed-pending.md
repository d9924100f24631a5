# Transfers of a removed key stayed pending

**Found by** an independent check of clients' recorded requests.

**How it showed.** Transfers that a node accepted just before their key's removal stayed `pending` for the whole `wait_ms`, although no block could include them.

**Cause.** Nothing checked an accepted transaction against a later registry.

**Fix.** A waiting submission repeats the ledger's check every 4 blocks and at its timeout, and then gets the refusal that a new request would get. A lookup says `unknown`. Neither is final, because the key can return, and the mempool keeps the transaction until its expiry.

**Test.** `TestAcceptedTransactionWhoseKeyIsReplacedIsRefused`.
