# An export failed if another branch's home had pruned

Found by an independent test of the operator's tools. The runbook's copy of a pruned home has no `config.toml`, and so no archive.
The export failed at block 1, although `--home` had every block.

**Cause.** Each branch was replayed from its own home alone.

**Fix.** Any given home that has a block with the same hash supplies it, and a replay can start from a snapshot of `--home`. The runbook says when an archive is needed.

**Test.** `TestExportFromAnArchiveEqualsThatOfAFullHome`.
