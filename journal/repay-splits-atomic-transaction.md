# Half of an all-or-nothing transaction was repaid

Found by an independent test of the operator's tools. The other branch had spent a part of the funds, and `genesis repay` settled only the first transfer.

**Cause.** `repayments.jsonl` had no transaction boundaries. A conflict of one transfer also left the others to be repaid.

**Fix.** The lines of such a transaction have `AtomicCount`, and are funded and sent together. A conflict of one is a conflict of all, and of their returns. The file still has
one transfer per line, for programs that read it. A transaction with missing lines is refused.

**Test.** `TestRepaySettlesATransactionWhollyOrNotAtAll`, `TestSuccessorRepaysNoReturnOfAnUnpaidPaymentAndNoPartOfATransaction`.
