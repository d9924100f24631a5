# The return of a payment was repaid without the payment

Found by an independent test of the operator's tools. One branch settled a payment and its return, and the other rejected the payment.
The payee paid back what it had never received.

**Cause.** The export and `genesis repay` treated each ID alone.

**Fix.** A return whose payment the successor does not get is a conflict. `genesis repay` also holds a return until the payer has repaid the payment, which it may never do.

**Test.** `TestSuccessorRepaysNoReturnOfAnUnpaidPaymentAndNoPartOfATransaction`, `TestRepaySendsAReturnOnlyAfterItsPayment`.
