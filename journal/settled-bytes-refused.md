# Bytes were refused at the height where they settled

**Found by** an independent check of clients' recorded requests.

**How it showed.** A client sent a transaction with approvals again while its block was finalized, and got `unauthorized_key`. No fault was needed.

**Cause.** Ingress read history at one height and the ledger at the next, where the approvals were used. A repeated check skipped refused transactions.

**Fix.** A refusal that depends on state counts only if the ledger is not ahead of the ID check. Otherwise ingress waits for history and checks again.

**Cost.** A group with such a refusal waits up to 250 ms for history, and then answers `not_ready`.

**Test.** `TestTransactionThatSettlesDuringItsCheckIsNotRefused`.
