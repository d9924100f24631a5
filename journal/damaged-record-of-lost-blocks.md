# A damaged record of lost blocks counted as absent

**Found by** a review of [the record of a lost checkpoint](start-hid-lost-checkpoint.md).

**How it showed.** A store with a damaged `min-height` or `former-checkpoint` passed `CheckTip`, on which `audit`, `archive verify` and `genesis export` rely.

**Cause.** Both readers returned the same for a damaged file as for an absent one.

**Fix.** `CheckTip` fails for such a file. A start then sets `min-height` above the tip, so a node that follows its network passes again with its next block.
The former height is lost with the file, so that one block is all that the check can require.

**Cost.** Two more file lookups in a start.

**Test.** `TestDamagedRecordOfLostBlocksIsReportedUntilALaterBlockIsFinal`.
