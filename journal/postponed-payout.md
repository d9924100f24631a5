# A removal postponed a running payout

**Found by** an independent test of the ledger.

**How it showed.** A validator had 17 forced withdrawals in progress. A removal, or an 18th, moved the last of them to its own payout height.

**Cause.** The list had 17 elements, and a further withdrawal was merged into the last.

**Fix,** in version 4. Only withdrawals with the same payout height are merged.

**Cost.** 16 bytes of state for each block that forces a withdrawal, until its payout. The CLI of commit 3c61a0d cannot decode a registry with a longer list,
and sends no payment details while one exists.

**Tests.** `TestForcedWithdrawalsAndARemovalPostponeNoPayout`, `TestRandomStakeChangesKeepDepositsAndGiveNoPowerWithoutStake`.
