# `genesis repay` paid a transfer that its member had repeated

**Found by** a reader of [the journal](ledger-decides-repeats.md), which called it deliberate. A member repeats a discarded transfer on the successor under a new ID, and `genesis repay` pays it again. 5a69bec9 refused it.

**Cause.** The two transfers share no ID. Unlike `pay`, this command sends what nobody has just asked for, so equality of IDs is not enough.

**Fix.** Each run reads the member's open payments and statement on the successor once, and refuses a transfer whose payee and amount another payment has. `--confirm-new` lifts that.
It refuses all equal transfers, since it cannot tell which one was repeated. Two payments of messages are left to their secondary IDs, or a hub's equal amounts would refuse most of its repayments.

**Tests.** `TestRepaySkipsATransferThatWasRepeatedUnderANewID` is back, and replaces `TestRepaySendsAPaymentThatOnlyResemblesAnother`, which asserted the opposite.

**Cost.** One slot and one statement per run that has something to send.
