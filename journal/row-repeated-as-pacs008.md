# A CSV row was paid again from its pacs.008

**Found by** an independent test of payment files, and a documented limit.

**How it showed.** A row without a memo settled. A pacs.008 with its ID as `EndToEndId` and a text settled again under its `TxId`. So did any payment that was dated over 7 days after its transfer.

**Cause.** Another memo, or a week, counted as proof of another payment.

**Fix.** A transfer without a tag that has the reference and the amount may be the payment, unless both its memo and its payee differ. A `TxId` counts at any age.
An `EndToEndId` or `InstrId` counts for 27 days, so that monthly payments can reuse it.

**Still open.** After 27 days, a late export and next month's payment are the same bytes beside the same ledger. Refusing both would block a reused `EndToEndId` for ever, and a bank may not change it.

**Cost.** A weekly payment whose `EndToEndId` a CSV row has used is refused for 27 days instead of 7.

**Tests.** `TestRowIsNotPaidAgainFromItsPacs008`, `TestPaymentUnderItsTxIDIsFoundAtAnyAge`, `TestMessagePaidByCommit469af79IsNotPaidAgain`.
`TestRowIsNotPaidAgainFromAPacs008OfAMonthLater` is an expected failure.
