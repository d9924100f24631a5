# A minimum deposit took over the network

**Found by** an independent test of the ledger.

**How it showed.** The members removed the founders' validators, which left 900,000.00 of admitted members. A former founder registered 100.00. Its
activation withdrew all but 33.33 of the others' stake, and it governed alone.

**Cause.** The stake rule was void while no approved stake was active, and an approval survives an exit. The smallest approved deposit brought the rule
back. The check of a deposit also measured the share before the withdrawals that it forced.

**Fix,** in version 4. While no approved stake is active, stake that would break the rule is approved: its holders could vote for that anyway. This also runs
before each activation, since a penalty can come earlier in the same block. A deposit is judged after its forced withdrawals; before, one minor unit
could take a member from a third to two thirds. A removal fails if it would force out a third of the remaining stake.

**On the way.** The approval alone was not enough: the founder could register its 100.00 just before the removal passed. Hence the check of removals. The
same check on voluntary exits was rejected, because small steps evade it, and others' unapproved stake could block an exit.

**Cost.** Such a removal needs `approve-stake` proposals first. One more pass over the members for each deposit.

**Tests.** `internal/ledger/takeover_test.go`, `TestRandomStakeChangesKeepDepositsAndGiveNoPowerWithoutStake`.
