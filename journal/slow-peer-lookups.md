# A lookup of many old IDs never succeeded

**Found by** a tester of version 5: `lookup-of-many-old-ids-never-succeeds`. Through a pruning node, a file with 64 IDs from 64 archived blocks always got `history_incomplete`.

**Cause.** The archive node read all blocks from its object store before it replied, and its peer waits half a slot. Each retry repeated all reads.

**Fix.** The search and the reading of receipts proceed in steps of 1, 2, 4 and more blocks, and start no step after 1/16 and 3/16 of a slot. The format already allowed a partial reply.
The peer repeats a request once if it times out after a valid reply.

**What failed.** A budget for the receipts alone did not pass the case, because the search also reads each block to verify its match.
Steps that count IDs in place of blocks would read one block of a large file many times.

With both budgets, the case passed in one of two runs on a busy machine: with 200 ms slots it needs 64 replies of 65 ms, and one timeout at 100 ms discarded them all.

**Tests.** `TestOneTimeoutDoesNotDiscardTheEarlierReplies`, `TestPeerLookupRepliesBeforeTheTimeoutOfItsPeer` and `TestBlockLimitKeepsAllCandidatesOfTheLeadingIDs`.

**Cost.** None for new IDs, or for IDs of one block. A reply for IDs of many blocks searches the index up to nine times.

**Not covered.** The search of a member's own node has no budget. A store whose reads of one block take half a slot still fails.
