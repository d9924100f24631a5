# Restored founders that nobody dialed forked the ledger

**Found by** independent tests of the core, which beat [the wait for dials](restored-founder.md) in five ways, and by a documented limit.

**Symptom.** All validators of an earlier set started from backups. No later validator reached them within 1.5 s, and they finalized their own blocks.

**Cause.** The replies of all validators ended a query without current state. They prove nothing if all are restored, and a timeout cannot show that nobody else exists.

**Fix,** under protocol version 4. Such a query now ends by itself only with evidence of a plain reboot. Both of these must hold:

- One replier has its original files. `data/watermarks-identity` has the creation time of the watermarks, which survives a reboot and a rename, but not `tar` or `cp`.
- The last block is at most 10 minutes old. That stops older disk images, and an intact founder that lags.

Otherwise one operator runs `marrow confirm-latest`, which the replies pass on. `confirm-intact` could not serve: after a real restore of most validators, nobody could give it truthfully.
The wait for dials remains, because it replaces the question to the operator with a proof.

**Cost.** One command after a restore of all validators, or if two thirds of the stake lose current state and finality stops for over 10 minutes. One small file per home, and three bytes per reply without current state.

**What failed.** Also waiting if block time is ahead of the clock. A random seed showed that this stops a prompt power cut for hours after clocks were corrected. The node [stores the lead](block-time-lead-hid-a-backups-age.md) instead.

## What remains

Later fixes cover [homes from before the launch](homes-from-before-the-launch.md), [backups from before version 4](backups-of-earlier-versions.md) and [partial overwrites](overwritten-watermarks-and-chown.md),
which were first thought unfixable. Recent disk images [cannot be detected](indistinguishable-restores.md).

**Rejected: a delay before each activation.** It seemed to close the case of recent images, if recovery also waited for the pending validators. But it must be as long as the longest outage that resumes by itself, and the
reboot of a machine takes minutes. A replaced vote key, which may be stolen, would keep voting for that long, and one pending validator without a node would stop every resumption.

**Tests.** `all_restored_test.go` in the simulator, `TestValidatorsThatAreAllRestoredWaitForAConfirmation` and `TestCopiedDevnetReopensWithoutAnOperator`. A script that pauses the later
validators during the restore forked at its first attempt before the fix, and not after it. `TestRestoredFounderThatNobodyDialsDoesNotFinalizeAlone` is the expected failure of recent images.
