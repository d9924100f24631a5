# Without a genesis, `watch` stayed on a partitioned node

**Found by** an independent test of the clients.

**How it showed.** It printed nothing for 45 s while its second node had a new entry.

**Cause.** The probe needed a genesis for the slot duration and to verify another node's height.

**Fix.** Without a genesis it takes both from the nodes' statuses, like every other answer.

**Test.** `TestStreamWithoutGenesisLeavesANodeThatIsBehind`.
