# Opposite clock steps look like a long outage

**Found by** the simulator, at seed 301184 of commit 8327b97. The only validator's clock was 4 hours fast, then 4 hours slow, then right. After a reboot, the node waited for `confirm-latest`,
which the simulated operator never gave.

**Cause.** The last block was 8 hours ahead of the clock at its finalization, and 4 hours ahead after the reboot. Rule 12 reads the difference as the block's age.

**Not fixed.** An image of the same disk, restored 4 hours later on a machine whose clock never changed, shows the node the same bytes and the same time. That node must wait, because later validators may
have finalized blocks. So this one must wait too. `TestRebootAfterOppositeClockStepsNeedsNoConfirmation` is the expected failure.

**The simulator** now follows the runbook while block time is over 10 minutes ahead and a host may still have the lead that it stored with a clock that was as far behind: the operator confirms after a halt of 10 slots, and a recovery that rests on all validators' replies
has its deadlines from then on. That omits up to 11 slots from the check in such runs, and nothing in others. `TestOperatorEndsTheWaitAfterOppositeClockSteps` covers it.
