# One damaged snapshot made the export fail

**Found by** an independent test of the operator's tools.

**How it showed.** With one flipped bit in a snapshot, `genesis export` exited with 1, although both homes had every block.

**Cause.** The replay of the exported state, and that of each branch, tried only the newest snapshot.

**Fix.** Both try the older snapshots, and then genesis, as a node's start does. The file stays unchanged.

**Cost.** None with intact snapshots.

**Test.** `TestExportSkipsADamagedSnapshot`.
