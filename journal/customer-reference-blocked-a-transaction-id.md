# A customer's `EndToEndId` blocked another payment's `TxId`

**Found by** an independent test of payment files. A pacs.008 payment whose only reference was the `TxId` `1002` got `id_conflict`, because a customer had used that number.

**Cause.** Such a payment had no fallback ID.

**Fix.** It has one: its `TxId` with the hash of the empty `EndToEndId`. A reused `TxId` is still refused.

**Cost.** One more lookup per such payment. It is still refused if an earlier file has paid the same amount under that ID, which may have been this payment.

**Test.** `TestPaymentWhoseTxIDIsAnotherEndToEndIDIsPaidOnce`.
