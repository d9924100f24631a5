# The checkpoint of an upgraded node counted as given

**Found by** an independent test of [the halt on another branch](checkpoint-of-another-branch-stops-the-node.md). A node upgraded from 3c61a0d lost its data, synced the other branch of a fork, and exited.

**Cause.** The file that marks a checkpoint as the node's own was written only when the set or the peers changed, and 3c61a0d has none. So that file could not show a restore either.

**Fix.** A node replaces a checkpoint that is not its own once its chain has confirmed it. That costs one write.

**Test.** `TestUpgradedNodeWritesItsOwnCheckpoint` fails without the fix. The original case needs a longer other branch, which reaches the new checkpoint, and then fails only without the fix.
