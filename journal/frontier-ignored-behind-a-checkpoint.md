# An erased node waited for its backfill after an upgrade from version 1

**Found by** an independent test of upgrades.

**How it showed.** A node that was erased soon after an upgrade from c1218f3 installed a version 1 snapshot, and stayed `recovering` for over a minute on a chain of 13,000 blocks.
It logged `commits to all earlier blocks`.

**Cause.** The first later block needs the history frontier, which peers supply. A node whose checkpoint is ahead handles only the messages for sync, and that list lacked
the frontier's. So it dropped every response, and waited until backfill had all headers.

**Fix.** The list has both messages. A frontier still needs a third of the tip's stake, among the nodes that the checkpoint lists, and the next header must commit to it.

**Cost.** None. If the reachable validators of that set hold under a third, the node still waits for backfill.

**Test.** `TestNodeBehindItsCheckpointAcceptsHistoryFrontiers`, beside the tests of the package `frontier`.
