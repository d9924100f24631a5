# `genesis repay` paid a transfer that its member had already repeated under a new ID

**Found** as a lead of an independent test of fork recovery.

**Cause.** `repay` compared only returns and tagged payments with the successor's entries. The export treats any two transfers with equal payer, payee and amount as possibly one payment.

**Fix.** `repay` applies the same rule, whatever the memos. Only two tags without a common hash, or the memo of a return, tell payments apart. If they are different payments,
the member sends the discarded one under its own ID, which `repay` then counts as settled.

**Cost.** That manual step for a member that makes an equal payment before its repayment. Every run with a remaining transfer waits for a current block, reads the member's entries
on the successor, and looks its IDs up once more. A transfer under a new ID that settles after this check is a new payment, as on any network.

**Test.** `TestRepaySkipsATransferThatWasRepeatedUnderANewID`.
