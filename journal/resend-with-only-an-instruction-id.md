# A resent payment with only an InstrId was rejected

**Found by** an independent tester, and was a known issue. Under a new `MsgId`, a settled payment got `RJCT` with `AM05`, after which a sender issues it again.

**Cause.** Its ID includes the `MsgId`, so the resend has another ID, and counted as a duplicate by its content digest.

**Fix.** `newRepeatResult` leaves it pending if its tag equals that of the paid payment, and names that payment. That also holds if the ledger has rejected a concurrent copy, and for a pacs.028 about such a copy.

**The first fix missed a case,** which a second tester found. A gateway recognizes a message with a new `CreDtTm` only after those checks, and so reported such a copy's receipt as `RJCT`.
It now calls `ExplainRejectedResends` on its final results. If that lookup fails, the outcome is unknown.

**Rejected.** The expected failure asked for `ACSC`. But each message can number its payments from 1, so two equal fees of one day would both be confirmed, and one paid.

**Tests.** `TestResentPaymentWithOnlyAnInstructionIDIsNotRejected` and `TestRejectedCopyWithOnlyAnInstructionIDStaysPendingUnderANewCreationTime`. The case "only an InstrId" of `TestNewExportIsADuplicate` required the rejection, and now requires `PDNG`.

**Cost.** A rerun makes one more lookup for each such copy that the ledger has rejected. A hub must look the named payment up.
