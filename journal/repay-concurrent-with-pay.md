# `genesis repay` repeated a payment that `pay` had in flight

**Found by** a documented limit.

**How it showed.** A discarded pacs.008 payment had its fallback ID, because another had used its `EndToEndId`. On the successor that ID is free, so `pay` used it while
`repay` sent the fallback ID, and both settled. If the other payment was a repayment too, `pay` took its ID, and it could no longer be repaid.

**Cause.** The two commands chose different IDs, and the ledger refuses only an equal one. No read can exclude a transfer that is in flight.

**Fix.** The export writes a [marker](../docs/successor.md#format) for each fallback ID that is repaid. `pay` then uses that ID, and still checks the `EndToEndId` as
another reference. `tx submit` refuses the payment, since it cannot change a signed ID.

**Cost.** 15 bytes per such payment in `genesis-ids.bin`. On a successor, one more ID lookup per pacs.008 payment with two IDs. A genesis that commit 3c61a0d has
exported has no markers, and they cannot be added without changing its hash: there, only the check of the settled entries applies.

**Test.** `TestRepayConcurrentWithPayPaysNothingAgain` in `cmd/marrow` runs `pay` between the last check and the submission of `repay`. The expected failure
of that name in `internal/cli` shows the case that is still open: a genesis without markers.
