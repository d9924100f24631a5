# Funds that both branches had spent were not listed

A documented limit. `genesis repay` waited for them without end, and the payee had no notice.

**Cause.** The export did not compare the repayments with the balances.

**Fix.** `shortfalls.csv` has the amount that each account lacks after all repayments. The repayments remain, because they are due.

**Cost.** The export loads the balances a second time.

**Test.** `TestExportListsTheAccountsThatBothBranchesHaveSpent`.
