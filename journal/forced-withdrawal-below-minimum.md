# A forced withdrawal left a deposit below the minimum

**Found by** an independent test of the ledger.

**How it showed.** After another member's exit, a validator stayed active with 0.01.

**Cause.** Forced withdrawals ignored `min_deposit`.

**Fix,** in version 4. The validator leaves if its whole deposit is unapproved. Otherwise it keeps the minimum, and the next older one gives the rest. If all are
at the minimum, the newest leaves, unless it is the network's last.

**Cost.** Up to one minimum deposit more is withdrawn. In the last case a part of it is approved stake.

**Tests.** `TestForcedWithdrawalLeavesNothingOrTheMinimumDeposit`, `TestRandomStakeChangesKeepDepositsAndGiveNoPowerWithoutStake`.
