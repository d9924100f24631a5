# A payment that was made on both branches under different IDs was repaid twice

Found by an independent test of fork recovery. A payment was rejected before the fork point, and both retries were repaid. The case without any rejection was a documented limit.

**Cause.** The export compared transfers by payer, payee and amount only after a rejection, which it saw only after the fork point.

**Fix.** It compares all of them. Reading the earlier rejections too would have left the case without one, and a comparison of memos would miss a retry with another text.

**Cost.** Distinct payments with equal payer, payee and amount on different branches are listed as conflicts, and their payer repeats them by hand.
With several branches, each transfer takes a further map entry.

**Test.** `TestEqualPaymentsOfDifferentBranchesAreConflicts`.
