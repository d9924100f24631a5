# The first outdated proposal had the full limits

**Found by** the simulator, at seed 305577 of commit 8327b97: a gap of 4.2 slots beside two Byzantine validators.

**Cause.** The quorum needed a validator that had just recovered. It alone held a permit that a faulty validator had completed, so it refused the next proposal. Such a view normally ends after half a slot.
This one was a fourth view, which keeps the full limits so that a slow network cannot lose all its views, and the outage had raised those to over 2 slots.

**Fix.** That exception applies only after one such timeout since the last finalized block. A single one cannot stop a slow network.

**Cost.** If every proposal of a slow network is outdated, four views instead of three can fail before one has the full limits.

**Test.** `TestOnlyTheFirstOutdatedProposalIsExemptFromFullLimits` fails without the fix. The seed passes with it.
