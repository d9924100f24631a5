# `genesis repay` paid a settled `UETR` again

**Found by** an independent test of payments.

**How it showed.** On a successor, a member paid a new export of a discarded payment, with the same `UETR` and `TxId`. Only one of the two had an `EndToEndId`. `genesis repay` then paid the first too.

**Cause.** It compared only the hashes of the tags. The first covers the `EndToEndId`, and without one the second covers the `TxId` instead of the `UETR`.

**Fix.** It also compares the `UETR` and `TxId` of the fingerprints, and an ID that is a `UETR` with the other's tag. Transfers of commit 3c61a0d have no fingerprint, so only the latter applies to them.

**Cost.** A distinct payment with the same payee, amount and `TxId` is refused, and needs `marrow transfer`. There is no further request.

**Test.** `TestRepaySkipsAPaymentWhoseUETROrTxIDHasSettledWithAnotherTag`.
