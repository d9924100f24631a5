# A reordered pacs.004 without RtrIds was paid twice

**Found by** an independent tester, who read [the rule for such returns](resent-return-without-an-id.md). A hub resent a pacs.004 with partial returns of two payments under its `MsgId`, in another order. Both were paid again.

**Cause.** A default name is a position in the message. The check exempted an earlier return with any name of the message, although that position now belonged to another payment's return.

**Fix.** It exempts only the names of the transactions that quote the same payment, with the same amount and reason. The resend gets `PDNG`.

**The first fix was incomplete.** It compared only the payment. A second tester resent returns of 10 and 20 of one payment, and one of another, with the first moved to the end.
The 10 were paid again, because the 20 now had their position. The settled 20 got `RJCT` with `AM05` for that position's name. A possible repeat now takes precedence over such a conflict.

**Cost.** Two equal returns of one payment, without `RtrId`s, must quote it in the same way. Otherwise the later one gets `PDNG`.

**Tests.** `TestReorderedReturnsWithoutIDsAreNotPaidAgain` and `TestReorderedUnequalReturnsOfOnePaymentAreNeitherPaidAgainNorRejected`.
