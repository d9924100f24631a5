# A suspension left a thief's holds and queued payments

**Found by** a tester of version 5 (`clients/suspension-leaves-holds`). A thief reserved the whole balance for 23 hours, the members suspended the firm, and the payee accepted the hold. A queued payment settled at the resumption.

**Cause.** Only the opening of a payment checked the suspension.

**Fix.** In version 6, the open payments of a suspended payer time out at the start of the next block, within the bound on timeouts. One that the bound leaves cannot be accepted or released.

- Refusing acceptances only during the suspension was not enough: the payer cannot end a hold, so a resumption within the deadline would have paid the thief.
- `rejected` with `member_suspended` would say more than `timed_out`. But released clients refuse that later outcome, and payees would have had to upgrade.

**Cost.** A payee loses a hold before its deadline if the members suspend the payer. A block checks one flag for each member with open payments.

**Test.** `TestSuspensionEndsThePayersOpenPayments`, with two mutants. The lab's checker and the record check follow the rule.
