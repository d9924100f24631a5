# `genesis repay` paid a repeat that had a new UETR and TxId

**Found by** an independent tester, and was a known issue.

**Cause.** [The check](repayment-of-a-repeated-pain-001.md) did not compare two payments with bank references. A gateway's payments have no content digest either.

**Fix.** It compares those by the first hash of their tags, which covers the parties, dates, texts and `EndToEndId`, and neither bank reference.

**Still open.** A repeat that also has a new date. Comparing only payee and amount would refuse most of a busy hub's repayments.

**Tests.** `TestRepaySkipsATransferThatWasRepeatedUnderANewID`, and the expected failure `TestRepaySkipsAPaymentThatWasRepeatedUnderNewBankReferencesAndADate`.

**Cost.** No further request.
