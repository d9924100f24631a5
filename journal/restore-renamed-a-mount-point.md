# The restore renamed a mount point

**Found by** an independent test of the operator's tools. docs/operations.md advises to mount the disk at the home or at `data`, and the runbook's restore began by renaming the home.
With the first mount that fails, and the next commands overwrite the old files in place. With the second, the disk moves with the old home, and the restored data goes to the root file system.

**Fix.** The restore moves the contents of both directories into subdirectories on the same file systems. No cost.

**Test.** `TestRunbookRestoreKeepsMountPointsAndOldFiles` runs the runbook's block, and fails with the old one.
