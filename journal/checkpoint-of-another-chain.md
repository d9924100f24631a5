# A node ignored a checkpoint of another chain

**Found by** a review of the code, and confirmed by an independent test.

**Symptom.** Given the checkpoint of one history, a node synced and signed on another with the same genesis and validators.

**Cause.** The start compared only the validator sets at the checkpoint's height, and sync compared nothing within the checkpoint's era.

**Fix.** The start compares the block hashes. Each finalized header is compared with the checkpoint too, and a conflict stops the node.

**Remainder.** After a snapshot sync past the checkpoint in one era, the conflict shows only once the backfill reaches that height.

The same review suspected that a third of an old tip's validators can supply a false history frontier. That concerns only states of protocol version 1, and needs
keys that the node's own ledger or checkpoint still lists, so it is the limit of a root of trust that is older than the unbonding period. By the code, the node
then derives another header and stalls. It was not reproduced, and nothing was changed.

**Test.** `TestNodeStopsOnAChainThatLacksItsCheckpoint`.
