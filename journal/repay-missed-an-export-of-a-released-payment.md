# `genesis repay` repeated a payment of commit 3c61a0d after its new export

**Found by** an independent test of payments.

**How it showed.** `pay` settled an export with the same `TxId` and another `UETR` on the successor. `genesis repay` then settled the discarded transfer too.

**Cause.** [The comparison](repay-missed-a-changed-export.md) needs two fingerprints. A transfer of that commit has none, and its tag hides the `TxId`.

**Fix.** If either transfer has that commit's details, the same payee and amount suffice for a refusal, unless both have their `EndToEndId` as their ID.

**Cost.** A distinct payment of that payee and amount is refused too, as for a transfer without a tag, and needs `marrow transfer`.

**Test.** `TestRepaySkipsAPaymentThatATransferOfCommit3c61a0dMayRepeat`.
