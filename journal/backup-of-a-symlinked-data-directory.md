# Backup and restore did not follow a symlinked data directory

**Found by** a review of [the restore](restore-renamed-a-mount-point.md).

**How it showed.** If `data` was a symbolic link, the runbook's backup had the snapshots, the checkpoint and the link, but no journal. The restore of a complete backup replaced the link by a directory on the home's disk.

**Cause.** `tar` and `chown -R` treat a link as a file.

**Fix.** The backup passes `-h`, the restore `--keep-directory-symlink`, and `chown` names the link's target. No cost.

**Test.** `TestRunbookBackupAndRestoreFollowASymlinkedDataDirectory` runs the runbook's blocks, and fails with the old ones.

**A regression,** found by an independent test of this fix: with `-h`, tar stores two files with one inode number as a hard link. The node deletes files during a backup, and the file system reuses their inodes,
so 4 of 44 stalled backups had one file in place of another. The command now has `--hard-dereference`. `TestRunbookBackupStoresNoHardLink` fails without it.
