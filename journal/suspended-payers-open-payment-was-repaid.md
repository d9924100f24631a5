# A successor repaid the open payment of a suspended payer

**Found by** a tester of version 5 (`operator/suspended-payers-queued-payment-is-no-conflict`). A payment was queued before a fork. One branch suspended the payer, the other released the payment, and the export listed it as a repayment.

**Cause.** `isAuthorized` accepted every payment from before the fork point, and compared a suspension only with the slot of the opening.

**Fix.** The slot of the settlement counts too, for holds as for queued payments. It costs nothing.

**Test.** `TestSuspensionContradictsTheSettlementOfAnEarlierOpenPayment`, with a mutant.
