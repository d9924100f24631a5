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

| Case | Why |
| --- | --- |
| Backups under 10 minutes old, if one disk is an image, was [partly overwritten](overwriting-restore.md) or is intact, or a clock that was restored with them | Disks, clocks and replies equal those after a prompt power cut, which must resume by itself. |
| Homes from before the launch, without `data` and `trust/` | They equal a launch, which may come at any time after the genesis time, from copied homes. |
| Backups from before version 4 | Their releases recorded no identity and decode no flags. The age alone would also stop every network that is upgraded while it is shut down, which those releases allow. |

**Rejected: a delay before each activation.** It would close the first case, if recovery also waited for the pending validators. But it must be as long as the longest outage that resumes by itself, and the
reboot of a machine takes minutes. A replaced vote key, which may be stolen, would keep voting for that long, and one pending validator without a node would stop every resumption.

**Tests.** `all_restored_test.go` in the simulator, `TestValidatorsThatAreAllRestoredWaitForAConfirmation` and `TestCopiedDevnetReopensWithoutAnOperator`. A script that pauses the later
validators during the restore forked at its first attempt before the fix, and not after it. `TestRestoredFounderThatNobodyDialsDoesNotFinalizeAlone` is the expected failure of the first case.
Those of the others are `TestFounderWithAHomeFromBeforeTheLaunchDoesNotFinalizeAlone` and `TestFounderWithABackupOfVersion3DoesNotFinalizeAlone`.
