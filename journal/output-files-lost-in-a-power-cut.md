# A power cut removed files that a command had reported as written

**Found by** a tester, who cut the power of an ext4 volume right after each command. `genesis export` and `genesis install` had exited with 0, and `genesis.json` was gone.
`marrow init` left an empty `ca.crt`, whose key no longer exists. Keys, backups and restored homes were whole.

**Cause.** An output file was synced and renamed, but its directory was not synced. `ca.crt` had no `fsync` at all.

**Fix.** `OutputFile` syncs the directory, which also covers receipts and results, and `ca.crt` is such a file. A directory that refuses the `fsync` is no error.

**Cost.** One more `fsync` per file.

**Test.** `TestOutputFileSyncsItsDirectoryAfterTheRename`.
