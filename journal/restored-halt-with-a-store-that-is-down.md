# A restored node ran while the store with its halt was down

**Found by** reading [digest-stores.md](digest-stores.md), which had accepted it.

**Cause.** A start gave up on its store after 30 s, and the node signed until it had read the halt.

**Fix.** The first start after `marrow restore` waits for the halt record without a timeout, and keeps that record in case the store fails again.

**Still open, for snapshots.** Two executions give the node the same disk, an empty tmpfs and a silent store. In one it has only rebooted, and the quorum needs its vote. In the other
it had halted, and was restored. Waiting in both would make each store a part of its validator's availability, against promise 5.

**Tests.** `TestRestoredNodeStartsOnlyWithTheHaltRecordOfItsStore`. `TestHaltSurvivesARestoreOfASnapshotWhileTheStoreIsDown` is an expected failure.
