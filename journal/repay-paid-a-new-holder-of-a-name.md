# `genesis repay` paid the new holder of a member name

Found in a review of the export. Only a discarded block had admitted the payee, and the successor gave its name to another member.

**Cause.** A repayment named its parties only by name.

**Fix.** Its line has the owner keys of each party that the genesis lacks. `repay` refuses it as `other_member` if the holder of the name, payer or payee, has none of them.

**Cost.** A member that is admitted again with a new key is paid by hand.

**Test.** `TestRepayPaysOnlyTheMemberThatADiscardedBlockAdmitted`.
