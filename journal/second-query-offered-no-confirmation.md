# A second query offered no confirmation

**Found by** the simulator, in two of 9,000 random runs, once it failed gaps above 4 slots.

**How it showed.** With one validator missing, a connected quorum stayed halted although its operators tried to confirm their disks. Only the missing validator's return ended the halt.

**Cause.** A second query does not count the reply of an instance that has started since (rule 13.3). It was repeated only if such replies would complete it, which takes current state.
Without a counted quorum, it neither offered a confirmation nor asked its repliers again.

**Fix.** After one slot, it is also repeated if such replies would make a quorum. A repetition counts nothing that rule 13.3 excludes.

**Cost.** One more query in that state.

**Test.** `TestConfirmationEndsASecondQueryWithUncountedReplies`.
