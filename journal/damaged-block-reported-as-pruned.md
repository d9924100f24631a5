# A node without retention answered pruned

**Found by** an independent check of clients' recorded requests.

**How it showed.** While a node repaired damaged blocks, lookups, statements and repeated submissions got the permanent error `pruned`.

**Cause.** The node copied those blocks' IDs, and took every block with only its IDs for a pruned one.

**Fix.** Above its own pruned height, a node answers `history_incomplete` for entries. For an ID it asks its peers: a receipt gives the outcome, and `pruned` needs a third of the stake that has itself pruned the block.

**What failed on the way.** Answering `history_incomplete` for IDs too failed the simulator: an erased node among pruned peers never reported an old ID as used.

**Cost.** A node without retention whose peers all pruned a block answers `history_incomplete` for its entries for good, and needs a request to peers for its IDs.

**Test.** `TestBlockThatAwaitsItsRepairIsNotReportedAsPruned`, `TestIDInADamagedBlockGetsItsOutcomeFromPeers`.
