# A transfer of commit 3c61a0d confirmed a similar payment

**Found by** a documented limit.

**How it showed.** That release paid a payment with a purpose or a structured text. One without it got `ACSC`, and no money moved.

**Cause.** Both have the same tag. `pay` confirmed unless it could read a difference, and looked for one only in blocks of version 3.

**Fix.** `pay` and `tx submit` read the block. A transfer without a [fingerprint](fingerprint-in-its-own-stanza.md) confirms a payment only with the same `UETR`, the same details including the `MsgId`, the same ciphertext, or `--id-element`.
Any element suffices: an independent test found that none fitted a message whose IDs came from two.

**Still open.** With the same `MsgId` or `UETR` and no purpose, the ledger has the same bytes as for an honest repeat, and both identifiers say that it is one. Refusing would refuse every repeat of an old file.
The check also preceded the submission, which [a later fix](released-transfer-confirmed-other-details.md) has changed.

**Cost.** The repeat of a message without `UETR`s reads its blocks: 1.0 s against 0.9 to 1.0 s for 10,000 payments, in three alternating runs. A payment key needs `--id-element` to repeat such a message of the old release.

**Test.** `TestPaymentOfCommit3c61a0dConfirmsNoSimilarPayment`.
