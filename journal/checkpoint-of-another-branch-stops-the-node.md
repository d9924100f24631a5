# A checkpoint of another branch stopped the node

**Found by** the simulator, at seed 328148 of `TestRandomForks` at commit dc2c86c, and then reproduced on real processes. A node had lost its data, and had a trusted checkpoint on one branch.
It synced the other branch, and exited at the first block that contradicted the checkpoint. The other nodes halted with a report.

**Cause.** Within the checkpoint's era, the node compares the checkpoint with a block only after it has stored that block. A checkpoint has no finality proof, so the node cannot build a report from it.

**Fix.** The node halts in memory, marks every block as disputed, and searches its peers for the other branch. The first verified report makes the halt durable, and a halted node starts in spite of the conflict.
`checkpoint.json.own-height` now has the block's hash. If the node itself has finalized the checkpoint's block, the fork is certain, and it waits without a limit, also after a restart.

Refusing the other branch's blocks was rejected: a node without a conflicting block of its own has nothing to report. A durable halt without a proof was rejected too: its markers would outlast a wrong `--checkpoint`.

**Remainder.** A checkpoint that an operator has given still ends the process if no peer proves the fork within 24 slots, or if the block is stored at the start. The node's inputs then equal those
with a checkpoint of an abandoned network that has the same genesis, and no report can be built from them.

**Cost.** That error ends the process 24 slots later. It is in the log and the status at once.

**Tests.** `TestNodeWithACheckpointOfAnotherBranchHaltsWithAReport`, `TestNodeWaitsForTheBranchOfItsOwnCheckpoint`. `TestNodeStopsOnAChainThatLacksItsCheckpoint` is unchanged.
