# A slashed member got the rewards of its replaced vote key

**Found by** a reading of the ledger, and confirmed by an independent test.

**How it showed.** A replaced key double-voted. The deposit was taken, and the key's unpaid rewards were paid.

**Cause.** Rewards were forfeited by status, and only the index that holds the deposit becomes `slashed`.

**Fix,** in version 4. The penalty's block clears the rewards of every key of that deposit. It has no measurable cost.

**Tests.** `TestPenaltyForfeitsTheRewardsOfAReplacedKey`, `TestRandomStakeChangesKeepDepositsAndGiveNoPowerWithoutStake`.
