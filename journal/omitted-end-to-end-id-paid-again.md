# An export that kept only its `InstrId` was paid again

**Found by** an independent test of payment files, which saw it once.

**How it showed.** A payment settled with an `EndToEndId`, a `TxId` and an `InstrId`. An export with only that `InstrId`, or with it and a new `UETR`, settled too.

**Cause.** Every search key with an `InstrId` also had the `EndToEndId`, so an omitted one counted as a different one.

**Fix.** A payment without an `EndToEndId` is refused if one within 6 days has its `InstrId`, and no `UETR`, `TxId`, account, name or text that differs. Successors have a marker for that.

**Still open.** A payment with an `EndToEndId` and neither `UETR` nor `TxId` has no fingerprint, and an export that keeps no reference has nothing in common with the first but its content.
`TestExportThatOmitsItsEndToEndIDPaysNothingAgain` is the expected failure.

**Cost.** Up to 56 more search keys for a row with an `InstrId` and no `EndToEndId`, and up to two more markers per settled payment with both.

**Test.** `TestNewExportThatKeepsTheInstructionIDAndOmitsTheEndToEndIDPaysNothingAgain`.
