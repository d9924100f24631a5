# A successor from a backup's `data` lacked a settled transfer

- **Found by** a tester who read [the refusal of backups](export-accepted-a-backup.md). On real processes, the export from a copy of only `genesis*` and `data` exited with 0, and `repayments.jsonl` lacked a later transfer.
- **Cause:** the only sign of a backup was `backup.json`, which the documented copy leaves out.
- **Fix:** a backup also has `data/backup-height`. The export refuses a home whose tip is not above it, unless a fork has halted the node. A restore does not copy the file.
- **Remains:** the `data` of an earlier release's backup has no such sign. It equals that of a node that stopped at that height, which the export must accept.
  `TestExportRefusesTheDataOfAnEarlierReleasesBackup` is its expected failure.
- **Test:** `TestDataOfABackupIsMarkedWithoutItsManifest`.
