# `backup`, `audit` and `genesis export` passed data that they had not read

**Found by** a tester of version 5, in four cases under `operator/`.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `backup-passes-damaged-data` | The backup parsed no key, dropped the error of an era proof, and probed one page per table. | It reads keys, the checkpoint, genesis files, era proofs, pinned headers and every page. A pruned store needs a snapshot. | `TestBackupNamesDamagedKeysAndGenesisFiles`, `TestInspectionNamesDamagedBlocksAndEraProofs` |
| `backup-hides-missing-blocks` | It skipped what the store lists as missing. | It reads those heights too. The manifest has the absent ones, and `backup` and `restore` warn. | The second of those |
| `audit-passes-damaged-retained-blocks` | Below the snapshot, the audit read only headers. | It checks every retained body and snapshot. After a failed read it names all unreadable heights, with the backup's code. | `TestPrunedNodeServesReceiptsRestartsAndPassesTheAudit` |
| `export-accepts-restored-home` | The export asked only the block store, which a restore leaves consistent. | It refuses a rollback marker, and a trusted checkpoint above the tip. An observer has no marker, so a restore also records its height. | `TestExportRefusesAHomeThatWasRolledBack` |

An incomplete backup at first exited with 0, and [now exits with 3](incomplete-backup-exited-with-0.md). The audit fails for a checkpoint above the tip, which proves a loss, and only warns of a restore.

**Cost.** Three alternating backups of 137 MB of blocks took 0.50 to 0.64 s, against 0.65 to 0.85 s before, on a busy machine. That home has no index, whose pages are now read once more.

**Remains.** An encrypted key has no checksum outside its encryption, so a changed character of its ciphertext shows only with the passphrase. The vote index, the history tree and the watermarks are copied but not parsed, since a restored node replaces them if they are damaged.

**Checked** with homes of all five releases, with 40 backups of a pruning node under load, and with the middle half of each kind of file zeroed. That showed that `votes.log` was still unread, which is now a warning of the backup, and [an error of the export](export-names-all-missing-data.md)
(`TestOnlyAnInterruptedWriteIsNotReported`).
