# New archive nodes attested blocks that they could not prove

**Found by** a tester of version 5 (`ledger/new-archive-node-cannot-prove-old-blocks`). After a change of the archive nodes, no node gave the receipt of an old transfer.

**Cause.** A node that has pruned headers computes upper nodes of the history tree from its base, and stores them without their descendants. The update stops at the first stored node,
so it never filled the gap once the headers had returned. The file is not synced, so a power cut or a bad sector could leave the same gap.

**Fix.** After each start, and whenever headers return, the prover reads the file in order and computes each absent node. That also repairs the files of 6412435f.
An archive node attests a group only after it has built the path from that group to its latest block.

**Not chosen.** Deleting the file when headers return repairs neither existing files nor damage. Not storing nodes that derive from the base would make pinned headers depend on the archive nodes.

**Cost.** A start reads 4.5 bytes per block, in steps of 262,144 blocks per slot.

**Tests.** `TestTreeIsCompletedAfterPrunedHeadersReturnAndAfterDamage`, `TestArchiveNodeAttestsNoBlockThatItCannotProve`.
