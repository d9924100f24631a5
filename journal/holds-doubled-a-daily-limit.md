# Holds let twice a daily limit settle in 24 hours

**Found by** a tester of version 5, from reading. A hold counted from its opening. If it was accepted after 22 hours, the key had its whole limit again three hours later.

**Fix.** In version 6, a settlement moves the amount into its own hour. When the last of any payments that settle within 24 hours opens, each of the others is open or has settled in the last 24 hours, so all are counted.

**Cost.** A key whose holds are accepted late gets its limit back later. Payments of keys without a daily limit do no more work.

**Test.** `TestLateSettlementCountsForTheDailyLimitFromThen` shows both versions, and has a mutant.
