# A replaced key could recover a restored owner key

**Found by** an independent test of payment details.

**How it showed.** The owner key changed from A to B, and back. B read later payments, by recovering A's secret from the first handover.

**Cause.** Nothing refused a key that a handover holds.

**Fix.** `member keys`, `proposal create replace-owner-key` and `tx submit` refuse it, also as a holder of a key that `member keys` sets. The ledger does not, and keeps only 64 handovers.

**Cost.** Two requests per key change. Such a key cannot return.

**Test.** `TestRecoverableOwnerKeyCannotReturn`.
