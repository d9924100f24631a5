# Two partitioned validators refuted a halt for each other

**Found by** an independent test of the core, in [an earlier fix](own-vote-refuted-a-halt.md).

**Symptom.** Two validators with slow clocks were partitioned before a fork. One synced a branch from a halted validator with less stake, and confirmed a disputed transfer until it had verified the fork.

**Cause.** With a slow clock, old blocks appeared later than the claim, and the voting peer had more stake than the halted one.

**Fix.** The block must also be above the heights that halted peers claim. Those are unverified, so they count for only 30 s after the first block that appears new.

**Cost.** A false claim of a halt can make a node that reaches no quorum answer `not_ready` for 30 s, instead of one block.

**The second validator** reaches no halted peer and syncs from the first: in 2 of 5 runs it still answered `settled` for up to 0.1 s, until the report arrived. If the first cannot verify the fork, that has no limit.
It receives the messages of an execution without a fork, so no local rule helps. If the first withheld suspected blocks, one false claim would stop the sync that a quorum needs.

So a node that suspects a fork now says so in `fork_suspicion`, ahead of its height, and its peers suspect the fork too. A field in the presence message would have disconnected earlier releases.
The power of a false claim is bounded in three ways:

- A node that reaches a voting quorum neither accepts a suspicion nor passes it on.
- A new block ends a passed-on suspicion at most 30 s after the first one, also on a node that reaches no validator, and in a cycle of nodes that suspect each other.
- A node whose suspicion was refuted announces none for 5 minutes. In that time, and behind a peer of an earlier release, the second validator learns of a fork as late as before. The pause was [removed later](suspicion-pause.md).

**Tests.** `TestOnlyABlockAboveTheHaltedPeersRefutesTheirHalt`, `TestClaimedHaltReachesThePeersOfAPeer`, `TestNodeWithholdsTheBlocksOfASuspectingPeer`, `TestSuspicionOfAPeerIsBounded`.
