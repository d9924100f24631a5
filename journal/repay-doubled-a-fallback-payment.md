# `genesis repay` paid a message that `pay` had settled on the successor

Found by an independent test of fork recovery. A discarded payment had its UETR as its ID. On the successor, `pay` settled it under its free `EndToEndId`, and `repay` paid it again.

**Cause.** `repay` looked up only the IDs of `repayments.jsonl`, which does not name the other IDs of a payment.

**Fix.** It reads the entries of the member on the successor. It refuses a payment if one that is no repayment has its payee, its amount and a digest of its tag, and a return
that has settled under another attempt number. Like `pay`, it cannot see a transfer that is still in flight.

**Cost.** A member with such repayments waits for a current block, and needs a node with all its entries.

**Test.** `TestRepaySkipsAPaymentThatHasSettledUnderAnUnlistedID`, `TestRepaySkipsAReturnThatHasSettledUnderAnotherID`.
