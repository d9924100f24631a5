# A resent message was rejected although its payment had settled

**Found by** independent testers of 6412435f. A hub lost an answer, and sent the payment again with a new `MsgId` or `CreDtTm`. It got `RJCT` with `AM05` for a settled payment, and `AM05` in place of `AM04` for an unfunded one.

**Cause.** `compareReceipt` required the hash of the message's header in the memo to match. That was meant to keep two messages from both being confirmed, but a sender issues a rejected payment again.

**Fix.** `Run.IsResentPayment` compares the ID, the amount and the tag, which covers the parties, dates and texts. `pay` also needs the same ledger accounts, so that it reports a changed directory.
A gateway does not, because its two instances can differ in their directories for a while.

Ignoring the header alone would confirm next month's rent if it has only an `EndToEndId` and no date. Such a payment is a resend only within 12 hours of the first, and is pending otherwise.

**Cost.** One more lookup per resend at a gateway. Two distinct payments with equal references, parties, amount, date and text now both get `ACSC`, and one is paid.

**Tests.** `TestResentMessageGetsTheFirstOutcome`, in `internal/gateway` and `internal/cli`. `TestChangedFilesPayEachPaymentOnce` required that one export is confirmed; it now requires that all confirmed ones have the same content.
