# `genesis repay` waited without end, although no shortfall was listed

**Found by** an independent test of fork recovery. On each branch a payment was returned before an invoice that both settled. The second payment then lacked funds, and its return waited for it.

**Cause.** The export concatenated the branches, so a shared transfer preceded the earlier ones of the second branch. The shortfalls were net amounts, which ignore the order.

**Fix.** The export merges the branches at their shared transfers. No simple merge finds every funded order, so it also simulates the repayment, starting with the net shortfalls.
Whenever all remaining transfers wait, it adds what the first one lacks to the shortfalls. The peak debit in the file's order would have listed accounts that a later line funds.

**Cost.** The export holds all repayments in memory, at roughly 250 bytes each and per branch (estimated). A listed amount is sufficient, but another order may need less.

**Test.** `TestListedShortfallsSufficeForAllRepayments`. `TestSuccessorRepaysEachTransferOnceAndRefusesARejectedID` expects the merged order.
