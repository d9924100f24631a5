# Restores in quick succession lose old blocks

**Found by** `TestRandomFaults`, seed 407691 at commit cf523ec. Two of three validators were restored, synced a snapshot, and became `active`. The third was restored 10 ms later,
while they still lacked blocks 2 and 3. Balances and finality were intact. No node had those blocks or their IDs, so new payments waited without end.

**Cause.** Every copy of the blocks was destroyed. The guarantees count a restored validator as repaired once it is `active`, which holds for certificates and state, but not for old blocks.
The simulator's fault budget follows them, and is unchanged, so about one seed in 50,000 can draw this case.

**No fix.** A node cannot prevent the restore of another one. Becoming `active` only after the backfill would not save a block: it would only rename the state in which the loss happens,
and would stop finality for the hours that a real history takes after each large restore. The status already has `History complete`, and the runbook now says to wait for it.

**Test.** `TestBlocksOutlastDisksThatAreErasedAfterEachRecovery` is an expected failure, and `TestBlocksOutlastDisksThatAreErasedAfterEachBackfill` shows that the wait suffices.
