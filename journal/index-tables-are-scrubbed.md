# A truncated index table was never repaired

**Found by** a tester of version 5 (`operator/truncated-index-table-never-repaired`). Every backup failed, and told the operator to wait for a repair that never came.

**Cause.** Only a request or a merge that met the damage started a repair.

**Fix.** A task reads the last page of each table, and then every page, after each start and daily. It handles damage as a request does.

**Cost.** Up to 4 MiB of reads per block, a quarter of what the scrub of the blocks may read.

**Test.** `TestDamagedTableIsReportedAndThenRebuiltWithoutARead`.
