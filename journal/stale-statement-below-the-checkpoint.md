# `statement --stale` failed below the saved checkpoint

**Found by** an independent test of the clients.

**How it showed.** After any command had saved a new era, a statement from a node that was cut off before that era timed out. Commit 3c61a0d printed it, without proofs.

**Cause.** The client accepts an old block only if the newest era commits to it, and that node has no block of the era.

**Fix.** With `--stale` and without `--checkpoint`, `statement` and `watch` verify such a node's entries from the genesis, print a note, and leave the saved checkpoint unchanged.
`receipt` still needs a node of the saved era, as in 3c61a0d, because paid-out keys could sign a false receipt.

**Cost.** Such a statement has only the trust of the genesis.

**Test.** `TestStaleEntriesVerifyBelowTheSavedCheckpoint`.
