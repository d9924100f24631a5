# One flipped bit in a backup's journal passed the audit, and the export lost transfers

**Found by** an independent test of the operator's tools. The successor also kept a key that the lost blocks had revoked.

**Cause.** Recovery skips a damaged record, so no later block extends the tip. `CheckTip` knew only of read errors.

**Fix.** It fails for an intact finality record above the tip, for a missing journal, and for damage after the tip's finality record. A last record that is only incomplete, as in a backup of
a running node, is no damage. A start that finds such a record or such damage keeps the former checkpoint until it has the later blocks, because a halted node never fetches them.

**On the way.** At first a start kept it only for the intact record. An independent test zeroed the journal's end, started the halted node, and lost two blocks in the export.

**Cost.** A write that a power loss has torn can look the same. `audit` and `genesis export` then refuse the home until its node has finalized another block, or its member accepts the loss.

**What remains.** A journal that is cut after the checkpoint equals an earlier backup.

**Tests.** `TestCheckTipFindsDamageThatLowersTheTip` damages and truncates each offset. `TestCheckTipFailsAfterRestartsUntilTheLostBlocksAreStoredAgain`,
`TestDamagedEndOfTheJournalIsReportedUntilALaterBlockIsFinal`.
