# A dishonest node closed a statement at an old block

**Found by** a review of the proofs of balances.

**How it showed.** A proxy replayed the statement of height 0. It passed with proven balances, although the node's own proof was for block 22.

**Cause.** Nothing compared the statement's latest block with that of the proof.

**Fix.** A statement that ends at a latest block before the proof's range is resumed. An honest node whose proof was late then continues it. A second such end is invalid.

**Cost.** None, unless the proof is over 16 blocks late.

**What remains.** A node that replays all its old answers, proofs included, sends the same bytes as an honest node of a network that has stalled there. Only the printed block time differs from the reader's clock.

The wait for a current block has the same limit. Refusing blocks that are dated ahead does not help: while block time leads, the node replays each block when the reader's clock reaches its time. The reader then
receives exactly what a network with right clocks would send, so no rule on its input separates the two. Only its own new transaction would, which a reader without a key cannot send.
Except in the proof of keys, the wait also takes the node's word for the time, so that a client with a fast clock can pay. The lists that it precedes are unproven anyway.

**Tests.** `TestStatementCannotCloseBeforeTheNodesOwnProof`, `TestStatementContinuesIfItsProofIsLate`. `TestReplayedBlockIsNotCurrentWhileBlockTimeIsAhead` is that replay, as an expected failure.
