# A partly paid signed file blocked its remaining rows for 5 minutes

**Found by** an independent test of payments. It was a regression of [signed leases](first-payment-without-a-lease.md).

**How it showed.** `tx submit` advised signing the other rows again. That file waited for the first one's lease, and expired.

**Cause.** `tx submit` wrote the lease and sent a transaction that nodes refuse. A refusal has no proof, so the lease had to stay.

**Fix.** If only some IDs have receipts, it sends neither, and reports the outcomes from its lookups, with the same exit code.

**Cost.** One lookup in that case.

**Test.** `TestPartlyPaidSignedFileBlocksNoOtherFile`.
