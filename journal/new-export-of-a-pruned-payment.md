# A pruning node paid an export with a new UETR and a new date again

**Found by** a documented limit.

**How it showed.** The node had two days of entries. A payment of five days ago was exported again with today's date, and settled.

**Cause.** The search covers 27 days before a payment's date, but `pay` demanded entries only since that date, and none for a payment without one.

**Fix.** It refuses a payment whose ID is not its `EndToEndId` unless the node has all 27 days.

**Cost.** Such payments need an archive, or a `retention` of 28 days plus their age. `TestPrunedNodePaysOrdinaryFiles` therefore retains 30 days, not 2.

**Failed attempt.** The same rule for rewritable IDs stops `1001` after a pruned `1.001E3`. But that search has no time limit, so no retention suffices: the test above failed for a new `1001`. Its users would rename their IDs, which itself pays rows again.

**No exact rule exists.** In history A, the pruned `1.001E3` had the payee and amount of the row `1001`. In history B, another pruned ID had those. The node has the same ID digests and balances in both, and in B the row must be paid.
Refusing both needs the pruned ID, which its digest yields only to a guess.

**Test.** `TestPrunedExportWithANewUETRAndDatePaysNothingAgain`. `TestUnusualFormOfAPrunedIDPaysNothingAgain` is the expected failure.
