# A refuted claim of a halt hid the next one for 5 minutes

**Found by** the author of [an earlier fix](cut-off-validators-refuted-a-halt.md), and kept as an expected failure.

**Symptom.** A node that reached no halted peer synced a branch of a fork from a peer that suspected it, and answered without `disputed`.

**Cause.** After a refuted suspicion, a node announced none for 5 minutes, to bound the effect of repeated false claims. A true claim in that time looks the same.

**Fix.** The pause is removed, because a wrong answer is worse than a late one. Exempting only the nodes with a halted peer would have moved the gap one hop further.

**Cost.** A listed node that keeps repeating a false claim can now delay answers repeatedly on the peers of its peers, as it already could on its own peers.
That needs a path of nodes that reach no voting quorum. Each change of a suspicion is a message of one byte to each peer, at most twice per slot and once per block.
Nodes that suspect each other still stop: a node that has refuted a suspicion takes no new one until none of its peers suspects a fork.

**Tests.** `TestSuspicionIsPassedOnRightAfterARefutedOne` replaces the test of the pause. `TestSuspicionOfAPeerIsBounded` is unchanged.
