# `Client.Pay` sent transfers beside an invalid one

**Found by** an independent tester, in `ledger/pay-sends-before-validation-fails`. 9,216 transfers settled, although the last one's deadline was too late.

**Cause.** The limit of a deadline depends on the expiry, so only the signing of each transaction checked it.

**Fix.** `Pay` and `PayInOrder` first check all deadlines against the present expiry. The error has the caller's index.

**Test.** `TestPaySendsNothingBesideADeadlineThatIsTooLate`.
