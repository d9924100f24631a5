# The runbook's backup could fail its own check

- **Found by:** an independent test of the operator's tools.
- **Showed as:** `audit` reported a damaged block in 1 of 13 throttled backups of a running node.
- **Cause:** tar copied the checkpoint after the journal, so the copy named finalized blocks that it lacked. The audit was right: a restore needs peers for those blocks.
- **Fix:** the runbook copies the snapshots, then the checkpoint, then the rest. The copy is then a state that a crash could have left.
- **Test:** `TestBackupCopiesTheJournalsLastAndPassesItsAudit`.
