# After a power loss, `genesis export` refused a home that had lost no vote

**Found by** a tester, who cut the power of ext4 volumes under seven pruning nodes, and filled them. No confirmed transfer was lost. But later backups of those nodes said
`votes.log may lack votes that no block records`, with 52 to 4,386 damaged bytes. `genesis export` refuses such a home without `--lost-votes`, which also accepts real damage.

**Cause.** An interrupted write leaves a part of a record, or zeros to the end of its page. The next start appended after those bytes, and the check then found damage between intact records.

**Fix.** A start appends at the end of the last intact record, if at most 8 KiB follow it. It overwrites nothing that a checkpoint of the index covers, and nothing after a rebuild of the index.

**Cost.** A start reads the records after the last checkpoint twice, which are at most 4,096. Real damage of those last 8 KiB now goes unreported, as it did until the next start.

**Remains.** With `data=writeback`, a power loss can leave more than that, or intact records after a hole. `pending.log` and `checks.log` are rarely written, and keep every damaged byte.

**Test.** `TestOnlyAnInterruptedWriteIsNotReportedAfterARestart`.
