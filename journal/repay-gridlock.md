# Repayments were reordered into a deadlock

Found by an independent test of the operator's tools. Four transfers were each funded in their turn. One member paid the fourth before the second, and two members then waited for each other.

**Cause.** A later transfer took the funds of an earlier one that had to wait. The order of the branches in the file also depended on the member's own home.

**Fix.** A waiting transfer keeps its amount reserved, so the first unpaid transfer of a branch always has its funds. The branches are ordered by their block hashes, after the chosen one.

**Cost.** If the branches spent the same money, the account's later transfers wait until the member funds the first, or deletes its line.

**Test.** `TestRepayReservesTheFundsOfAnEarlierTransfer`.
