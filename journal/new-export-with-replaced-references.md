# A new export with another kind of reference and another account form was paid twice

**Found by** an independent test of payments.

**How it showed.** A payment without an `EndToEndId` settled again after a `TxId` had replaced its `UETR`, or only its `InstrId` was left, if its BIC also gained `XXX` or an account was omitted.

**Cause.** The check of replaced references knew only the row's own form of its accounts. The check of other forms needed an equal `EndToEndId` or `TxId`.

**Fix.** If no reference is comparable, any key compares the digests of all account forms for the requested date, and the names and texts if the row lacks an account.
The owner key compares the accounts in the details, for any date within 6 days.

**Still open.** A payment key and `tx submit` have only digests. They miss another form together with another date, another `TxId` or an omitted text, and a bank identifier that the new message lacks.
`TestPaymentKeyRefusesANewExportWithAnotherReferenceDateAndBIC` is the expected failure.

**Cost.** Up to 36 more digests for a row with BICs and without an `EndToEndId`. In one run, 20,000 such payments after 20,000 with the same payee and amount
took 8.8 s and 506 MiB, against 6.4 s and 284 MiB. If a member mixes kinds of references and omits an account,
a payment key refuses one in 65,536 pairs of distinct payments with one payee and amount.

**Tests.** `TestNewExportWithOtherReferencesAndAccountFormsPaysNothingAgain`, `TestOwnerKeyRefusesANewExportWithAnotherReferenceDateAndAccountForm`.
