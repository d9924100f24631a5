# The head count lost finalized blocks

**Found by** a documented limit, and by an independent test of recovery, which showed it with an intact validator connected.

**Symptom.** Three of four validators were restored. The fourth was stopped, or had replied and was still uploading its blocks. The three finalized another
block at a settled height, and the fork report named honest keys. With stakes of 52, 20, 10, 9 and 9, restoring only the first sufficed. Two restored
founders continued an era that had ended.

**Cause.** Rule 12 accepted a quorum without current state if it was more than half of the validators by count. Restored validators and intact ones that lag
can be such a majority. A verified later proof that waited for its blocks did not hold the query back either.

**Fix.** A query needs a third of the stake with current state, or every validator. Either includes a signer of each certificate that has not been rolled
back, if one exists. No query ends below a verified finality proof. For a validator that cannot return, `marrow confirm-intact` gives a running process current
state. It takes a code that is random per process, through a file in `data`, so neither a backup, a start script nor the API token can confirm.

Digests matter more now. One was lost if the process was killed between its `fsync` and the digest's update, or was restarted twice. The digest now has the hashes
of the stored and the next record during a write, and is kept during recovery.

## Why a rebooted quorum must wait

In one execution, a quorum R reboots with intact disks at time t, and the other validators W are dead. In another, R and W finalize beyond t, R is restored to t,
and W is cut off. R has the same disks and gets the same replies in both. Promise 5 requires it to sign in the first, and promise 1 forbids that in the second.
No timeout and no comparison of the disks' ages separates them, and neither does height 0, which erased disks have too. So safety wins, and
`TestRebootedQuorumFinalizesWithoutTheOtherValidators` is an expected failure. A snapshot of a machine's memory looks like a pause, and stays undetectable.

## What failed

- Waiting for pending replies does not suffice: they expire, and an unverifiable claim of a later era would let one validator block every recovery.
- Requiring the *tip* to reach a known final block deadlocked one of 1,500 seeds. Only the restored validator had seen the finalizing certificate, and the others needed
  its vote to make another. A justified block therefore counts as held.

## Cost

A launch, or a reboot of two thirds of the stake, waits for the last validator, and a Byzantine one can hold it until operators confirm.
`scenarios/256/power-cut.toml` ran alternately on 32 idle cores, three times each:

| Median and range, in slots | Commit 3c61a0d | Without the head count |
| --- | --- | --- |
| Longest gap, including the outage of 4 slots | 6.91 (6.81 to 7.68) | 7.09 (7.03 to 7.28) |
| Longest time in `recovering` | 2.72 (2.71 to 2.74) | 3.20 (3.14 to 3.78) |

On a machine that other work overloaded several times over, one run with the fix left 12% of the transfers without a receipt at its end. The old commit was not run there.

## Tests

`mass_restore_test.go` in the simulator, `TestRunbookResumesFinalityWithoutALostValidator`, and `scenarios/long/mass-restores.toml`. Random seeds now restore any share
of the stake, and replaced founders, which their fault budget had excluded. They still excuse the wait above, and require the usual deadline once all validators are
connected or a third is confirmed.

These asserted the head count, and were replaced:

| Test | Now |
| --- | --- |
| The unit tests of repliers without current state, and of the second query | Require the wait for the last validator, and postpone replies only beside current state. |
| `TestQueryDialsNonHubsIfTheHubsAreNoQuorum` | Restarts with digests. A second test reboots, and requires the wait and then the same deadline. |
| `TestRepliesFromSuccessiveEmptyDisksDoNotCompleteRecovery` | Erases all six other validators in turn, not four. |
| The lab's check of promise 5 | Without an active third, the deadline runs once all validators are connected. |
| Tests and scenarios that make a fork with pairs | Their second instances would wait, so the simulator and the lab confirm those disks falsely. |
