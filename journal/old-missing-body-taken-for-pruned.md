# `pay` took an old missing body for a pruned one

**Found by** a review of [the previous fix](backfill-ended-the-search.md).

**How it showed.** A node lacked the body of a block of two days ago, and its connected peers had refused it. After 3 s, `pay` used the weaker check for pruned entries, and paid `1001` after `1.001E3`.

**Cause.** A refusal does not say why a peer lacks a body, and a peer that has it may be cut off. Neither the block's age nor a delay adds knowledge.

**Fix.** Only the answer `pruned`, which a node gives for its own retention, ends the search, and only if every `--node` gives it. `history_incomplete` makes `pay` wait, and then exit with 3. `body_missing` only selects the advice in that error.

**Cost.** A node that does not prune, and lacks a block that all its peers have pruned, cannot pay a searched ID. The payer needs a node with the block, or one that prunes.

**Test.** `TestSearchDoesNotTakeAnOldMissingBodyForAPrunedOne` replaces `TestSearchEndsAtBlocksThatEveryPeerHasPruned`, which required the guess.
