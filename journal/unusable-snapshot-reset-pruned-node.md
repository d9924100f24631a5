# A pruned node that could not use its snapshots reset itself to height 0

- **Found by:** an independent test of the operator's tools. After one start on snapshots of a newer format, or with EIO, four validators had lost the ledger.
- **Cause:** every error of a snapshot counted as damage. Replay from genesis met pruned blocks and lowered the tip durably, and the index dropped its ID lists above that tip.
  A temporary read error of a block had the same effect on the blocks after it.
- **Fix:** only absent, damaged or unreadable snapshots are skipped; any other error ends the start. Before the tip is lowered, the checkpoint is copied, and the next
  start returns to it unless the node has caught up or followed another branch. The ID lists stay unless the store has a conflicting block.
- **Rejected:** exiting on EIO, which keeps a node with a bad sector from repairing itself.
- **Tests:** `TestSnapshotOfNewerFormatIsRefused`, `TestTemporaryReadErrorAtStartLosesNoBlock`, `TestIDListsOutlastALoweredTip`.
