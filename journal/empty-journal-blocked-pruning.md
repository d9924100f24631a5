# A new node never pruned if the first blocks were lost everywhere

**Found by** a tester of version 5 (`operator/new-node-never-prunes-after-lost-first-blocks`). An erased node's pruned height stayed 0, and its disk grew.

**Cause.** Its first start created the journal of group 0, so that group seemed to have bodies. Deleting them needs attestations, which no node could give, and groups are pruned in order.

**Fix.** A group is skipped if the store lists all of it as missing and the index has never had any of it. The second condition keeps an only copy that is unreadable for a while.

**The case** gave 1 in one of two runs after the fix, in which the erased node had pruned through 287 and the other through 319. A node prunes only below its older snapshot,
and a restart adds one, so the erased node can be 256 blocks later. A copy that waits 60 s instead of 10 s gives 0 with the fix, and 1 with 6412435f.

**Test.** `TestErasedNodeSkipsGroupsWithoutBodiesWhateverFilesExist`.
