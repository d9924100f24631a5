# A damaged finality proof was never repaired once peers had pruned the block

**Found by** the simulator's convergence check, in one of 17,000 random runs.

**Cause.** The node had the body, and lacked only the finality record. Backfill asked for the whole block, which the peers refused, and then skipped the height because its header was stored.
The repair from archives skipped it because its body was.

**Fix.** Backfill asks only for the header and the proof of such a block, and stores them with its own body.

**Cost.** Such proofs are fetched one per request instead of 16.

**Test.** `TestDamagedFinalityProofIsFetchedFromAPrunedPeer`.
