# `genesis export` named one missing block, and passed damaged logs of votes

**Found by** a tester of the [earlier fix](tools-read-whole-data.md), who deleted, truncated and overwrote each kind of file in the homes of an archive node and a pruning node.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two journals deleted, the export named only block 96. | It returned its first failed read. | It then lists what each home lacks, with the audit's code. | `TestExportNamesAllDamagedBlocks` |
| With half of `votes.log` overwritten, the export exited with 0. It never checked `checks.log`, which it also reads. | The damage was only a warning, although an offense may be in it. | It fails, and names each log. | `TestExportFailsForDamagedVoteLogsUnlessTheLossIsAccepted` |
| The backup of a pruned home without both manifests had no warning. | Any file in `history` counted as an index. | Only a manifest does. | `TestBackupsOfAPruningNodeUnderLoad` |

No node repairs a log of votes, and deleting it would lose its intact records too. So `--lost-votes` accepts the loss, as `--lost-branch` does for a branch.

**Not changed.** An incomplete backup still exits with 0 and names its gaps. The first backup of docs/operations.md is taken during the backfill, to start the standby.

**Cost.** A failed export reads each home once more. A record that an earlier power loss has torn also needs the flag.

**Remains.** A log of votes that is deleted, or cut off at its end, looks like one of a new node or of a crash.
