# `watch --json` fell behind, and a node could show a duplicate's details

**Found by** an independent test of the clients, and by an expected failure.

**How it showed.** At 4,000 transfers/s over 2 Mbit/s, `watch --json` printed 682 of 4,593 entries in 50 s. If a block had one transfer twice, the details of the copy that did not settle passed.

**Cause.** Only a transfer's whole batch proved its details or their absence, and nothing tied an item of a batch to an outcome.

**Fix.** In version 4, the results commit to a Merkle tree with the hash of each settled transfer's details. An excerpt has the results and a multiproof.
Blocks of version 3, and archived ones with details, still need the batch, and the whole block if it has a duplicate.

The root has the encoding of a deposit's posting that refers to no item. In the header, the leaves or the definition of `results_hash`, it would break the receipts or the proofs of expiry of 3c61a0d.
That release decodes such a block, verifies it, and derives the same entries. A block without details is unchanged.

With only that change, the output still stopped for 20 s every 64 blocks, during the download of the proof of the balance. That audit now runs beside the stream.

**Cost.** In the same test over 180 s, `watch --json` was at most one block behind, and up to 10 s during an audit. Validators hash all details once more, and one node per item of a block that has any.
On a network of version 3, the bandwidth is as before.

**Tests.** `TestProofOfDetailsNeedsNoBatch`, `TestDetailsOfADuplicateAreRefused`, `TestWatchContinuesWhileItDownloadsAProof`, `TestDetailsRootHasTheEncodingOfAPosting`.
