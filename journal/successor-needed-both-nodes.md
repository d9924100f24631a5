# On a successor, `pay` needed both of two nodes

**Found by** the documented cost of [an earlier fix](successor-needed-every-node.md).

**How it showed.** With one of two listed nodes down, the row `1001` exited with 3.

**Cause.** Every marker needed a majority, although a false one is dangerous only if it selects a fallback ID.

**Fix.** For all other markers one node's answer suffices. That node could already deny a marker alone.

**Still open** for a payment whose `EndToEndId` a predecessor has used, or that is repaid under its fallback ID. The answer cannot be proven: the genesis has only the SHA-256 of the whole IDs file.

**Cost.** None.

**Test.** `TestSuccessorComparesIDsThroughOneOfTwoNodes`. `TestSuccessorPaysAReusedEndToEndIDThroughOneOfTwoNodes` is the expected failure.
