# A payment was returned twice after a fork

Found by an independent test of the operator's tools. The chosen branch settled a return's first attempt. The other rejected it and settled the second, which was repaid.

**Cause.** Attempts have different IDs. Any payment that was retried under a new ID, or that had its fallback ID on one branch, was doubled in the same way.

**Fix.** The export groups returns and message payments by their memos, and other transfers by payer, payee and amount once one such transfer is rejected. If the
successor would get IDs of a group that no single branch has all settled, the discarded ones are conflicts, and their IDs are used.

**Cost.** An honest repeat after a rejection can become a conflict. A payment made on both branches under different IDs, with no rejection, equals two payments and is repaid twice.

**Test.** `TestChosenBranchContradictsARetryOfItsPayment`.
