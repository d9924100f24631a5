# `genesis export` accepted a last block without valid certificates

**Found** as a lead of an independent test of fork recovery.

**Cause.** The export verified the tip of each branch, that is of each history beyond the exported block. If no home had a later block, as after a loss of stake, there was no branch.
The last block of a copied home was then executed, but nothing showed that it was final.

**Fix.** The replay of the exported block verifies its certificates if it is the tip.

**Cost.** At most one more finality check.

**Test.** `TestExportRefusesALastBlockWithoutValidCertificates`. Its cases with a later block passed before.

**A related lead that is no bug.** `--start` must follow the exported block (`TestSuccessorStartsAfterTheExportedBlock`). The successor's times can still overlap two kinds of blocks.
Discarded ones are not in its history, so its statements rightly omit them. An exported block whose time is in the future was finalized before the export, whatever
its header says. Requiring a later start would stop all payments until that time, which a clock error can put years ahead.
