# Failover pairs with a third of the stake

**Found by** a documented limit.

**Symptom.** In a partition, the standbys on each side took over, and both sides finalized.

**Cause.** A standby cannot tell a dead primary from one behind a partition, and either side could complete rule 12.

**Fix.** Without the head count, a side needs over a third of the stake with current state. If validators with several registered addresses hold a third, their instances
need over half, which only one side has. Below a third nothing changes, so the takeover of ordinary pairs keeps its deadline.

**Unregistered pairs** were first thought unfixable, because their standbys do not see each other. But the repliers have seen them. From protocol version 4, a reply says whether its recipient is among registered
or recently seen pairs with a third of the stake. If a third of the stake says so, the same half applies. A standby is remembered for 64 finalized blocks, so a side without finality forgets none.

**Not fixable: second hosts that their side does not know.** Take stakes A 30, B 30, C 25 and D 15. A partition separates A and D from B and C, and a second host of B then starts beside A, and one of A beside B.
In another execution there is no partition and no pair: B and C lose power, and B is restored on a new machine. A, D and that machine have the same files and messages in both. In the second they are
a connected quorum with 30% of faulty stake, so promise 5 demands finality. The same argument holds for the other side, so both finalize in the first. It also covers a replier that was down while the standbys were visible.

Later fixes cover [pairs that are a quorum](standbys-of-a-quorum.md), and most [repeated partitions](replaced-primaries-stayed-active.md).

**Cost.** With such pairs, failover stops when half of the stake fails together and one validator is missing.

**Tests.** `TestOnlyTheLargerSideOfAPartitionTakesOver` and `TestUnregisteredPairsWithAThirdOfTheStakeDoNotFork`. `TestSecondHostsThatStartDuringAPartitionDoNotFork` is an expected failure.
