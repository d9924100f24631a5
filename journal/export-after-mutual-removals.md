# No successor could be exported after each branch had removed the other's validators

**Found by** an independent test of fork recovery. Each side of a partition followed the runbook for validators that have stopped.

**Cause.** The export removes a validator that has left on any branch, and the members could not decide otherwise.

**Fix.** They name such validators with `--keep-validator`, which the error suggests. It never overrides a penalty or a revoked key. Ignoring such removals automatically would be a guess:
the blocks do not show whether a validator was removed for its absence or for stolen keys.

**Cost.** One more agreed flag in that case.

**Test.** `TestExportAfterEachBranchHasRemovedTheOthersValidators`.
