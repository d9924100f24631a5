# After a raise of the minimum deposit, one exit removed other founders

**Found by** a lead in a review of the ledger rules. It repeated on four processes.

**How it showed.** Four founders with 10,000 raised `min_deposit` to 12,000 and deposited the difference. One left, and the same block unbonded a second one
entirely. In a unit test the last founder was removed, and a member that the cooperative's key had admitted was left with all the stake.

**Cause.** [An earlier fix](forced-withdrawal-below-minimum.md) removes a validator if the minimum allows no partial withdrawal. It assumed that approved stake
covers the minimum, which a raise makes untrue.

**Fix,** in version 4. Where the current minimum allows no forced withdrawal, the minimum of genesis applies. Requested deposits and withdrawals were right, and
still use the current one. Refusing the raise instead would have needed one `approve-stake` proposal per smaller founder first.

**Cost.** A forced withdrawal can leave a deposit between the two minimums, as the raise itself does. In the example, every result without such a deposit
either removes a founder or breaks the stake rule.

**Tests.** `TestExitAfterARaisedMinimumRemovesNoOtherFounder` and `TestRaisedMinimumGivesSponsoredStakeNoControl` fail without the fix.
`internal/ledger/raised_minimum_test.go` also covers random exits and requested changes.
