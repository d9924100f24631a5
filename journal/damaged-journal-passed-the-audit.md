# One flipped bit in a backup's journal passed the audit, and the export lost transfers

**Found by** an independent test of the operator's tools. The successor also kept a key that the lost blocks had revoked.

**Cause.** Recovery skips a damaged record, so no later block extends the tip. `CheckTip` knew only of read errors.

**Fix.** It fails for an intact finality record above the tip, for a missing journal, and for damage after the tip's finality record. A last record that is only incomplete, as in a backup of
a running node, is no damage. A start that finds such a finality record keeps the former checkpoint until it has the blocks again, because a halted node never fetches them.

**Cost.** After a power loss, `audit` and `genesis export` can refuse a home until its node has started once.

**What remains.** A journal that is cut after the checkpoint equals an earlier backup. A start takes damage to the very last finality record for a torn write.
The export then lists that block as [unproven](successor-omitted-the-last-block.md).

**Tests.** `TestCheckTipFindsDamageThatLowersTheTip` damages and truncates each offset. `TestCheckTipFailsAfterRestartsUntilTheLostBlocksAreStoredAgain`.
