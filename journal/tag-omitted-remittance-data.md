# A payment for another invoice was answered with ACSC

**Found by** independent tests of payment files.

**How it showed.** Two payments shared their ID, date and amount. They differed in `AddtlRmtInf`, in `RfrdDocInf/Nb`, or in a proxy beside the account `NOTPROVIDED`. The second was confirmed and not paid.

**Cause.** The tag hashed a list of fields.

**Fix.** It also hashes every descendant of the elements that say whom a payment is between or what it is for. A payment without any keeps its tag. For the shorter tag of commit
3c61a0d, an owner key compares the details in the verified block.

**Cost.** A payment key needs `--id-element` to get the outcome of such a payment that commit 3c61a0d has made. That release refuses one that this release has made.

**Tests.** `TestPaymentThatDiffersInAnyIdentifyingElementIsNotConfirmed`, `TestMessagePaidByCommit3c61a0dIsNotPaidAgain`.
