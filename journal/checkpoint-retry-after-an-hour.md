# The trusted checkpoint stayed outdated for an hour after its repair

- **Found by** a tester, who mounted `trust/` read-only, and then writable again. The status still said `read-only file system`, and the alert's metric stayed at 1.
- **Cause:** one interval of 1,800 blocks paced both the log's warnings and the attempts to write.
- **Fix:** the node tries every 4 blocks. It still logs once per 1,800.
- **Cost:** one failed write per 4 blocks while the fault lasts.
- **Test:** `TestCheckpointIsSavedSoonAfterItsDirectoryIsRepaired`.
