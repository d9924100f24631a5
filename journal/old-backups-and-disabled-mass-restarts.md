# Backups from before the proposal undo disabled mass restarts

**Found by** an independent test of version 5, as `old-backups-ignore-disabled-mass-restart`. It has no fix.

**Symptom.** Validators with 70% of the stake disabled mass restarts and settled a transfer, while the third was down. They were restored from earlier backups, and a mass restart with the third replaced those blocks.

**Why no rule helps.** In two executions, the third validator stops, and the others take backups.

1. The others stay idle, lose their machines, and are restored. Mass restarts are enabled and all stake is connected, so promise 5 requires finality.
2. The others pass the proposal first. Condition C required a wait.

After the restore, every disk, digest store and message is the same in both. `TestBackupsOfAnIdleQuorumAllowAMassRestart` runs the first, and the expected failure `TestOldBackupsDoNotUndoDisabledMassRestarts` the second.

**Change.** Condition C now needs disks from after the decision. `marrow proposal show` and `approve` tell operators to take new backups and delete the older ones.
