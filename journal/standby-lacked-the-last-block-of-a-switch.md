# A standby lacked the last block after a planned switch

**Found by** an independent test of failover. The primary of an only validator was stopped just after a block. Its standby had the proof without the block, and rightly waited, but its status blamed missing stake.
After a restart it offered a confirmation of its lower height, which would have been false.

**Cause.** A key that is a quorum finalizes before any other node has the block. The status had no case for that.

**Fix, in part.** The status names the block, and the runbook has the operator compare heights. A stop that waits for the standby was not built: it needs a state in which an `active` process signs nothing,
and a kill would keep the same window. `TestPrimaryThatIsPausedInACommitDoesNotFork` is the expected failure of that window.

**Test.** `TestStandbyNamesTheFinalBlockThatItLacks` fails without the fix.
