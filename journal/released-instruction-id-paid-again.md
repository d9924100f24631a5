# A payment key repeated what commit 3c61a0d had paid under an InstrId

**Found by** an independent test of clients.

**How it showed.** The new export had a `UETR` or `TxId`, and no longer that `InstrId`. A successor also paid an export of the next day whose `UETR` had replaced the `TxId` beside an `EndToEndId`.

**Cause.** A tag with one hash had no key in the search. The successor's markers lacked the second case.

**Fix.** The transfer's ID is the old `InstrId`, so `pay` computes the tag that the row would have had with it. A row with an `EndToEndId` also looks up the markers of transfers whose `TxId` is hidden.

**No fix exists** for a successor or `tx submit`. Take a history in which the old transfer is this payment, and one in which it has another text. Only the tag differs, and it needs both the old `InstrId` and the text.
A successor lacks the first, and `tx submit` the second. In the second history they must pay.

**Cost.** Without the owner key, 15 hashes per pair of such a row and an old transfer with its payee and amount, during 27 days.

**Tests.** `TestPaymentKeyFindsAnExportThatCommit3c61a0dHasPaidUnderItsTxID`, `TestSuccessorRefusesAnExportWhoseUETRReplacesTheTxIDOfCommit3c61a0d`.
