# A validator's own role refuted the halt of its peers

**Found by** an independent test of the core, in [an earlier fix](restart-forgot-a-suspected-fork.md).

**Symptom.** A validator with a slow clock was cut off before a fork. It later synced one branch from halted peers, and confirmed a disputed transfer for up to a slot.

**Cause.** A block that is later than the local time of the claim ended the suspicion if any validator voted. That list included the node itself.

**Fix.** The other validators that it reaches must have more voting than halted stake. Excluding only the node would have let two such validators refute the claim for each other.

**Cost.** A node that reaches no quorum withholds new blocks while half of the stake that it reaches claims a halt.

**Test.** `TestOnlyOtherValidatorsOutweighAClaimedHalt`.
