# One start hid the loss of a store's checkpoint

**Found by** an independent test of the operator's tools.

**How it showed.** A halted home had a damaged checkpoint and a truncated journal. `genesis export` refused it, but accepted it after one start of its node.
The successor lacked a confirmed transfer, and had a revoked payment key. `audit` and the archive check use the same test of the tip.

**Cause.** The start wrote an intact checkpoint at the lower tip. Other damage is recorded by a copy of the old checkpoint, and here there was none to copy.

**Fix.** Such a start first writes `blocks/min-height`, and `CheckTip` fails until a block above the recovered tip is final. A node that follows its network gets there with its next block.

**Cost.** One small file write in that start. A halted home that has lost only its checkpoint now stays refused, until the members delete the file.
A store without any journal cannot be told from a new one. It has height 0, and the export refuses it because it lacks the branch.

**Test.** `TestLostCheckpointIsReportedUntilALaterBlockIsFinal`.
