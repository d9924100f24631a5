# A backup that lacked blocks exited with 0

**Found by** a review of [the earlier fix](tools-read-whole-data.md), and repeated with `operator/backup-hides-missing-blocks`. A script that keeps the last successful backups would replace
whole ones by those of a node that still fetches its history.

**Cause.** Missing blocks were only a warning, since the copy is exact and can be restored.

**Fix.** `backup` and `restore --verify-only` exit with 3, the code for a command that should be repeated later. The copy stays, and `restore` accepts it with a warning.
Damaged logs of votes stay a warning: no node repairs them, so every later backup would fail.

**Cost.** A script sees 3 until the backfill has ended, and for good on a node that keeps all history if no peer has a block. The installation's first backup, which is for the standby, now has `--skip-data`.

**Test.** `TestBackupThatLacksBlocksFailsButCanBeRestored`.
