# A successor paid a new export while its reused EndToEndId was free

**Found by** an independent test of clients.

**How it showed.** A successor discarded two payments with one `EndToEndId`. The second settled again under its `UETR`. Its export with a new `UETR` then settled under the `EndToEndId`.

**Cause.** A payment under its `EndToEndId` skips the search, because no fallback ID is used before that ID. Repayments break that order.

**Fix.** The export writes a marker of the payee and amount of each repayment under a fallback ID. A payment with that marker is searched.
A signed one with only an `EndToEndId` has no fingerprint, so `tx submit` refuses it during the successor's first 27 days.

**Cost.** 15 bytes per such repayment, and on a successor one lookup per payment of a message. A genesis of commit 3c61a0d has no markers, so the bug remains there.

**Test.** `TestSuccessorPaysNoNewExportOfARepaymentUnderItsUnusedEndToEndID`.
