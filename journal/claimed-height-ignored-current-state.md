# The wait for a claimed height ignored current state

**Found by** the simulator, as finality gaps of over 4 slots.

**Cause.** A first query that all validators have answered, but without current state, waits up to 4 slots for a height that a peer claims or has not stated. Current state ends that wait,
but the query asked nobody again, even after the others were `active` or confirmed.

**Fix.** It asks again for as long as it lacks current state. The conditions of rule 12 are unchanged.

**Cost.** During the wait, one more query to each replier that becomes `active`, and up to 64 per slot to the others.

**What remains.** If nobody has current state, the wait runs in full. A shorter one would let restored founders fork, so it stays: `TestUnstatedHeightDoesNotDelayARebootedNetwork` is an expected failure.

**Test.** `TestCurrentStateEndsTheWaitForAClaimedHeight`.
