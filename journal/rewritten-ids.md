# A rewritten ID was paid again

**Found by** independent tests of payment files, and two documented limits.

**How it showed.** A paid row was paid again, with exit code 0, after a program had changed its ID: `1001.000000` to `1001`, `2027-01` to `Jan-27`,
`27E0001` to `270`, `pensja-£ukasz` to `pensja-Łukasz`, `Müller` to `MÃ¼ller` in a workbook, or a mixture of NFC and NFD to NFC.

**Cause.** `pay` listed an ID's other spellings, and looked each up. No such list is complete.

**Fix.** For an ID that a program may rewrite, `pay` reads the payer's entries, and compares those with the same payee and amount by what the IDs
mean: a number, a date, composed text, or bytes in any encoding. The lookups stay, because they also find pending, pruned and inherited IDs.
A new ID must be in NFC, so that two concurrent runs cannot pay both forms.

**On the way.** Comparing only the ASCII characters would refuse `Аренда-январь` after `Аренда-февраль`. Comparing all readings of dates would refuse
`01/02/2027` after `02/01/2027`, so IDs of one layout are compared field by field. Signing the NFC form instead of refusing was rejected: `transfer` with
the original would pay again. 4,000 seeds of the property test then found `????-1` after `Ð¡Ñ‡ÐµÑ‚-1`.

**Still open.** The ledger excludes only equal IDs, so two runs in flight do not see each other. Pruned entries and those of a predecessor cannot be read.

**Cost,** in three alternating runs on a crowded machine. A row with a numeric, date-like or non-ASCII ID reads all of its payer's entries: after 1,000,000
it took 13.7 to 15.7 s, against 0.4 to 1.7 s. A bound on the search would leave the bug in place. `--dry-run` of 100,000 rows on an empty ledger took
1.4 to 1.7 s against 1.0 to 1.3 s with text IDs, and 5.6 to 6.9 s against 4.2 to 5.5 s with numbers.

**Tests.** `TestRewrittenIDPaysNothingAgain`, `TestRewrittenIDsAreFound`, `TestSequencesOfIDsAreDistinct`, `TestNewIDMustBeNormalized`, and the property tests
`TestChangedFilesPayEachRowOnce` and `TestFileTruncatedAtAnyBytePaysOnlyItsRows`. The open cases are in `pay_known_issues_test.go`.
