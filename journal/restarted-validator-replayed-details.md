# A restarted validator replayed large blocks while finality waited

**Found by** a tester of version 5 (`limits/restarted-validator-replays-details`). After 80 s of downtime at 2,000 payments/s with details, a validator that the quorum needed
replayed 119 MB over 40 Mbit/s, and finality stopped for 23.4 s.

**Cause.** The estimate of replay priced each item at 100 bytes, whatever its details, and charged a snapshot 50 MiB even while no quorum voted. It also ended at the last scheduled snapshot. So the node never asked for a stall snapshot.

**Fix.** The estimate weighs items by their size in the recently finalized blocks, and so does a source when it decides to write a stall snapshot. While no quorum votes, the estimate
ends at the block before the claimed tip, and batches that exceed the snapshot by 5 MiB suffice. The case downloads 24 MB, with a gap of 4.9 s.
The fixed cost is not zero, because a node that has just started also sees no quorum, and would take a snapshot for a few empty blocks.

**Cost.** A node that takes a snapshot backfills the skipped blocks later. A restarted node knows the size of items only after its first imported block.

**Test.** `TestLargeBlocksAreNotReplayedWhileNoQuorumVotes`.
