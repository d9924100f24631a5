# After a power loss, `genesis export` refused a home that had lost no vote

**Found by** a tester, who cut the power of ext4 volumes under seven pruning nodes, and filled them. No confirmed transfer was lost. But later backups of those nodes said
`votes.log may lack votes that no block records`, with 52 to 110,286 damaged bytes. `genesis export` refuses such a home without `--lost-votes`, which also accepts real damage.

**Cause.** An interrupted write leaves a part of a record, or zeros up to the size that the file system had recorded. The next start appended after those bytes, and the check then found damage between intact records.

**Fix.** A start appends at the end of the last intact record, if only zeros follow the next 8 KiB. It overwrites nothing that a checkpoint of the index covers, and nothing after a rebuild of the index.

**Cost.** A start reads the records after the last checkpoint twice, which are at most 4,096. Real damage of that form now goes unreported, as it did until the next start.

**What failed.** The first fix allowed only 8 KiB in all, for the rest of a page. A rerun had tails of up to 110 kB of zeros.

**Remains.** A power loss can also leave intact records after a hole, which still count as damage. `pending.log` and `checks.log` are rarely written, and keep every damaged byte.

**Test.** `TestOnlyAnInterruptedWriteIsNotReportedAfterARestart`.
