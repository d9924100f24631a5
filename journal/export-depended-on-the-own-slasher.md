# Two members exported different genesis files from one block

Found by an independent test of fork recovery. It was a regression of the penalty for evidence that waits for a block.

**Cause.** The slasher of `--home` counted if no other home had its last block, which is always so without `--other-home`.

**Fix.** Only the slashers of `--other-home` count. If that of `--home` convicts a further validator, the export fails and names the home to share.

**Cost.** `TestForkOfTheFirstReleaseExports` has such a home, and now passes it as `--other-home` too.

**Test.** `TestExportRefusesEvidenceThatOnlyItsOwnHomeHas`.
