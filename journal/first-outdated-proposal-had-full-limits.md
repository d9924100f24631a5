# The first outdated proposal had the full limits

**Found by** the simulator, at seed 305577 of commit 8327b97: a gap of 4.2 slots beside two Byzantine validators.

**Cause.** The quorum needed a validator that had just recovered. It alone held a permit that a faulty validator had completed, so it refused the next proposal. Such a view normally ends after half a slot.
This one was a fourth view, which keeps the full limits so that a slow network cannot lose all its views, and the outage had raised those to over 2 slots.

**Fix.** That exception applies only if one of the last four views ended the same way. An isolated case cannot stop a slow network.

**Failed first.** Applying it after any such timeout since the last finalized block. The seed still failed, because its outage had an earlier one.

**Cost.** Faulty validators that combine this with false skip claims can shorten seven of eight views of a slow network, instead of three of four.

**Test.** `TestOnlyARepeatedOutdatedProposalGetsFullLimits` fails without the fix. The seed passes with it.
