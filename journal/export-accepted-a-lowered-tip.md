# `genesis export` accepted a home that had lost its latest blocks

Found in a review of the export. The transfers and revocations of those blocks were omitted without notice.

**Cause.** Unlike `audit`, the export did not call `CheckTip` of the block store.

**Fix.** It does so for each home.

**Cost.** A damaged home must be repaired or replaced by another of its branch.

**Test.** `TestExportRefusesAHomeThatMayHaveLostItsLatestBlocks`.
