# A relayed standby counted as validator 0

**Found by** the simulator, at seed 300831 of commit 8327b97. One of four equal validators ran a pair. After a power cut, three were back and two had confirmed their disks, but the pair waited
for the fourth, as if pairs held a third of the stake.

**Cause.** The record of a validator's relayed answers had no node ID. A standby that answered a probe through a relay was therefore stored under key 0. That key then counted as a pair,
and the standby's own key did not, so rule 14 could also have missed a paired third.

**Fix.** The record has the validator's ID from its creation. Its other readers do not use the ID. No cost.

**Test.** `TestRelayedStandbyCountsUnderItsOwnKey` fails without the fix. The seed passes with it.
