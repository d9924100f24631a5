# Failover pairs with a third of the stake

**Found by** a documented limit.

**Symptom.** In a partition, the standbys on each side took over, and both sides finalized.

**Cause.** A standby cannot tell a dead primary from one behind a partition, and either side could complete rule 12.

**Fix.** Without the head count, a side needs over a third of the stake with current state. If validators with several registered addresses hold a third, their instances
need over half, which only one side has. Below a third nothing changes, so the takeover of ordinary pairs keeps its deadline.

**Unregistered pairs** were first thought unfixable, because their standbys do not see each other. But the repliers have seen them. From protocol version 4, a reply says whether its recipient is among registered
or recently seen pairs with a third of the stake. If a third of the stake says so, the same half applies. A standby is remembered for 64 finalized blocks, so a side without finality forgets none.

**Not fixable.** A second host that starts during the partition looks like the only host to its whole side, where that run equals a restore beside stopped validators. After a takeover both instances are `active` until they
meet a common third of the stake, so a further partition can give each side a quorum. And if pairs alone are a quorum, the primaries can finalize while the
standbys hear from all validators. Preventing these takes a lease that the primary must renew with a quorum, so that safety would depend on clocks.

**Cost.** With such pairs, failover stops when half of the stake fails together and one validator is missing.

**Tests.** `TestOnlyTheLargerSideOfAPartitionTakesOver` and `TestUnregisteredPairsWithAThirdOfTheStakeDoNotFork`. `TestSecondHostsThatStartDuringAPartitionDoNotFork` is an expected failure.
