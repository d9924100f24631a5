# A payment was paid again under its `InstrId`

**Found by** an independent test of payment files. A payment without an `EndToEndId` settled under its `UETR`, and again after an export that omitted it.

**Cause.** Only a payment with a `UETR` or `TxId` was searched for.

**Fix.** A payment whose only reference is its `InstrId` has a fingerprint, and is searched for too.

**Cost.** That search. A payment key cannot see that the `InstrId` differs, and refuses an otherwise equal payment within 6 days of one with a `UETR` or `TxId`.

**Test.** `TestNewExportWithOnlyAnInstructionIDPaysNothingAgain`.
