# Nodes kept running beside an old fork

**Found by** a documented limit, and a review of the code.

**How it showed.** A node wrote a report and kept settling if the fork's era had ended more than the genesis `unbonding_blocks` ago. It did so although the
offenders still held half of the stake, or were still unbonding under a period that governance had raised. Nobody was penalized, and `marrow verify` did
not save the report.

**Cause.** The era's age stood in for the real question: whether the offenders have anything to lose.

**Fix.** A node also halts if the offenders hold a third of the current stake, or if the era is within the current period and they still have deposits for a
third of its stake. Without a halt, the report's evidence goes to the enforcer. The commands apply the first test with their checkpoint's set.

Using the current period alone was rejected: keys that were paid out before it was raised could halt the network. So was a third of the old era's stake at any
age: a founder with 1% of today's stake could. Three tests called their offenders withdrawn, but left them in the set, and so asserted the bug. Their offenders now withdraw.

**No fix is possible for paid-out keys.** Take a verifier that knows only an old set, and two histories that this set has signed. In one execution the first is
real, and the keys signed the second after their payout. In another the roles are swapped. The verifier gets the same bytes in both, so it needs a more recent
root of trust. A node has one, its own chain, but cannot tell a forged fork from a real one that stayed hidden for the whole period. Halting on both would give
every former quorum a free and permanent way to stop the network.

A halt that the operator can lift is no better: nobody can decide more than the node, and the same keys can sign any number of further forks.

**Cost.** None without a fork.

**Tests.** `TestOldForkOfCurrentValidatorsHaltsANode`, `TestKeysThatUnbondUnderARaisedPeriodHaltANode`, `TestForkWithoutAHaltPassesItsEvidenceOn`,
`TestOldForkIsObsoleteOnlyAfterItsOffendersLeft`. `TestForkOfPaidOutKeysHaltsANode` is an expected failure.
