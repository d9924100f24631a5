# A checkpoint of another branch stops the node

**Found by** the simulator, at seed 328148 of `TestRandomForks` at commit dc2c86c. A node had block 1 and a trusted checkpoint at block 2 of one branch. It installed a snapshot of the
other branch, and exited when its backfill reached block 2. The other nodes halted with a report.

**Cause.** Within the checkpoint's era, the node compares the checkpoint with a block only after it has stored that block. A checkpoint has no finality proof, so the node cannot build a report from it.

**Open.** No fix was built. It would take a history path from each snapshot offer to the checkpoint, and a refusal in the replay and the live path, after which the node waits for its own branch.
The exit needs a fork, and the node keeps its data. `TestNodeWithACheckpointOfAnotherBranchHaltsWithAReport` is the expected failure.
