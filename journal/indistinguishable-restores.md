# Restores that no rule can detect

A node acts only on its files, tmpfs, clock and messages. If those are equal in two executions, it acts alike in both. Each row has an execution that forks unless the nodes wait,
and one with the same inputs in which all validators are honest, intact and connected, so that promise 5 demands finality.

| The nodes must wait | The nodes must finalize |
| --- | --- |
| All disks are imaged at time `t`. The network continues. At `t` + 5 minutes it boots from the images, and no later node reaches it. | The power fails at `t`, and returns after 5 minutes. An image has every bit of a disk, inode times included. |
| The same, but the clocks were `d` ahead at `t`, and the images boot at `t + d` + 5 minutes with correct clocks. | The clocks are always correct, and the power fails at `t + d` for 5 minutes. Every reading of a clock is the same. |
| Images of the homes from before the launch boot at any time. Or copies start within 10 minutes of the genesis time, or unused homes start whose keys have run in [an undetected copy](unused-homes-kept-their-launch-marker.md). | That is the first launch. |

**One intact disk that lags.** Validator A stops at `t`, when the others take backups. They continue, and are restored within 10 minutes. In the other execution all stop at `t`, and the others are restored
from the same backups. A has the latest certificates there, so the guarantees demand finality. Waiting in both is possible, at the price of that guarantee: a rule that needs original disks with over a third of the stake was built,
and failed five fault tests, such as `TestRestoredMajorityWaitsForTheIntactValidator`.

**A delay for new validators closes none of these.** The idea was that validators unknown at a block cannot form a quorum without the earlier set for over 10 minutes. But the first row needs no new validator:
the founders themselves finalize the blocks that they forget, so the delay never applies. `TestRecentImageOfAnUnchangedSetLosesNoBlock` has that run, as an expected failure.

## A restored machine forgets a fork

Validator V has voted on branch X, has halted, and is restored on a rebooted machine from a backup that precedes the fork. It reaches only nodes of branch Y, which have seen nothing of X.
In the other execution X never existed: V crashed after the backup, the honest nodes of X are down, and the offenders sign only Y. V has the same files and messages in both.
Let Y's nodes be a quorum only with V. Promise 5 then demands V's vote in the second execution, and in the first that vote can surround one on X.
The ledger cannot spare V either: its two votes equal an offender's, which promise 4 must penalize. Only storage that no restore reaches would separate the executions, and a reboot clears the only such storage, tmpfs.
