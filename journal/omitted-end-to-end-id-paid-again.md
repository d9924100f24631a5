# An export that kept only its `InstrId` was paid again

**Found by** an independent test of payment files, which saw it once.

**How it showed.** A payment settled with an `EndToEndId`, a `TxId` and an `InstrId`. An export with only that `InstrId`, or with it and a new `UETR`, settled too.

**Cause.** Every search key with an `InstrId` also had the `EndToEndId`, so an omitted one counted as a different one.

**Fix.** A payment without an `EndToEndId` is refused if one within 6 days has its `InstrId`, and no `UETR`, `TxId`, account, name or text that differs. Successors have a marker for that.
A second independent test showed that an export with a new `UETR` or `TxId` was still paid. On the same date, those no longer distinguish it, as for two payments with one `EndToEndId`.

**Still open.** A payment with an `EndToEndId` and neither `UETR` nor `TxId` has no fingerprint, and an export that keeps no reference has nothing in common with the first but its content.
`TestExportThatOmitsItsEndToEndIDPaysNothingAgain` is the expected failure. A fingerprint for such payments changes the details of most messages, and was not tried.
An export with both a new `UETR` or `TxId` and another date equals the next payment of a sender that numbers each message from 1: `TestExportWithANewUETRAndDateThatOmitsItsEndToEndIDPaysNothingAgain`.

**Cost.** Up to 59 more search keys for a row with an `InstrId` and no `EndToEndId`, and up to two more markers per settled payment with both.
A distinct payment without an `EndToEndId` is refused if one with an `EndToEndId` has its `InstrId`, date, amount, parties and text.

**Tests.** `TestNewExportThatKeepsTheInstructionIDAndOmitsTheEndToEndIDPaysNothingAgain`, `TestDistinctPaymentsWithoutAnEndToEndIDArePaid`.

**An independent test of the fix** showed its cost on real processes: a distinct payment with the same `InstrId`, date, amount and accounts is refused if only one of the two has a text, and by a payment key even for another debtor.
The refusal is kept, because it pays nothing and the alternative pays twice. `TestDistinctPaymentWithTheInstructionIDOfAnotherIsPaid` is the expected failure.
An export with a new `UETR` is still paid again if the first had no `EndToEndId`: its references equal those of the next payment of a sender that numbers each message from 1.
`TestExportWithANewUETRAfterOneWithoutAnEndToEndIDPaysNothingAgain` is that expected failure.
