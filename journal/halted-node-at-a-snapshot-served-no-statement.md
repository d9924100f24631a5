# A node that halted at a snapshot's height served no statement after a restart

**Found by** an independent test of [the proofs of balances](false-balances.md).

**How it showed.** `statement` and `balance` for undisputed heights timed out with "the node can prove balances after its next block".

**Cause.** A proof needs the state before the last block, which a start from a snapshot lacks. A halted node has no next block.

**Fix.** Such a node answers `halted`, and the client marks earlier balances as unproven. For the latest block the client then reports a dispute, so a false claim
of a halt cannot avoid that proof.

**Cost.** By that claim, a dishonest node can leave a balance of the 17 blocks before its last one unproven. The command says so.

**Test.** `TestHaltedNodeWithoutAProofServesOnlyEarlierBalances`. The independent test's script covers the node's part.
