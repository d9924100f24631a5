# A gateway used up IDs for temporary causes

**Found by** independent testers of 6412435f. One unlisted bank made a gateway reject every payment of a pacs.008 for good. So did a BIC with a branch code, and a date that was in the future only by the gateway's clock.

**Cause.** To make `RJCT` final, the gateway sent a *void* payment under each ID of the message. Each cause for which it did so can end: a directory is completed, an account opens, a day begins.

**Fix.** A gateway voids nothing. Such a payment is `PDNG` with the reason `not_sent`, and the others of a pacs.008 are paid. It is looked up first, so a repeat gets its outcome from a gateway that cannot route it.
A payment that 6412435f has voided stays rejected, because its hub may have paid it under new references. In the directory, a BIC of 8 characters covers each branch without rows.

**Cost.** A hub gets no final `RJCT` for an unroutable payment. It knows that nothing was sent only if all its gateways have the same directory.

**Tests.** `TestTemporaryCauseUsesNoIDAndDelaysNoOtherPayment`, `TestPaymentThatAnEarlierGatewayHasVoidedStaysRejected`, `TestIdentifiersResolveWithinTheirTypeAndScope`.
