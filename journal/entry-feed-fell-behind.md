# `WatchEntries` fell behind at 4,000 transfers per second

**Found by** an independent test of the clients.

**How it showed.** With a genesis and a round trip of 80 ms, a program that follows all entries got 1,057 to 1,197 per second. Commit 3c61a0d, without proofs, delivered 230,911.

**Cause.** Verification made one lookup per payer, 8 at a time: 80 round trips per block.

**Fix.** If at least 512 entries of a block need a proof, and a sixteenth of its items, the client downloads the block and compares them with it.

**Cost.** The same script gives 13,832 to 25,352 entries per second (3 runs on a crowded machine), which is still a tenth of the rate without proofs. A node serves two downloads at once.

**Test.** `TestDenseEntriesAreVerifiedAgainstTheirBlock`.
