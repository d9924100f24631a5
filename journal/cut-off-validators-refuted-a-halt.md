# Two partitioned validators refuted a halt for each other

**Found by** an independent test of the core, in [an earlier fix](own-vote-refuted-a-halt.md).

**Symptom.** Two validators with slow clocks were partitioned before a fork. One synced a branch from a halted validator with less stake, and confirmed a disputed transfer until it had verified the fork.

**Cause.** With a slow clock, old blocks appeared later than the claim, and the voting peer had more stake than the halted one.

**Fix.** The block must also be above the heights that halted peers claim. Those are unverified, so they count for only 30 s after the first block that appears new.

**Cost.** A false claim of a halt can make a node that reaches no quorum answer `not_ready` for 30 s, instead of one block.

**Remainder.** The fix failed for the second validator, which reaches no halted peer and syncs from the first: in 2 of 5 runs it answered `settled` for up to 0.1 s, until the report arrived. The first did so in none.
The second receives the messages of an execution without a fork, so no local rule helps. If the first withheld suspected blocks, one false claim would stop the sync that a quorum needs.
Forwarding the claim needs a new field in the presence message, and has not been tried.

**Tests.** `TestOnlyABlockAboveTheHaltedPeersRefutesTheirHalt`. `TestClaimedHaltReachesThePeersOfAPeer` is an expected failure.
