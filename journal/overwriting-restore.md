# A backup that was copied over the home counted as the original disk

**Found by** an independent test of the core, in [the check for backups](restored-founders-without-a-dial.md).

**Symptom.** A founder that was restored with `cp -a backup/. home/` needed no confirmation, and finalized a conflicting block.

**Cause.** `cp` rewrites an existing file, which keeps its creation time.

**Fix.** The identity includes the inode change time of `data/overwrite-marker`, which no copy preserves. For tools that skip unchanged files, it also includes that of the watermarks if
their modification time was set. A mismatch deletes the identity, so that the next start sees it too.

A standby also recorded its identity as soon as it had that role, which one of two restored instances gets before any validator has recovered. It now needs over a third of the stake to be `active`.

**Cost.** One more small file. A `chown`, `chmod` or hard link of those files counts as a copy until the node has recovered again. That costs a confirmation only if it holds for all validators at a common reboot.

**Remainder.** A copy in place that skips the marker and sets no file times acts like a disk image.

**Tests.** `TestRestoreOverExistingFilesIsDetected` and `TestStandbyRecordsItsDataIdentityOnlyBesideActiveValidators`.
