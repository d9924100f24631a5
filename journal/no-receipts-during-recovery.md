# A node that restarted without a quorum served no receipt

**Found by** a documented limit.

**How it showed.** `receipt` timed out for a settled ID. So did any command with a genesis on a halted node that had no fork report yet.

**Cause.** Recovery refused all reads. Commands waited for the fork report until their own timeout.

**Fix.** A recovering node serves stored receipts and their proofs, but never reports an ID or a block as absent. The wait for a fork report ends after 10 s.

**Test.** `TestRecoveringNodeServesOnlyReceiptsAndProofs`, `TestHaltedNodeWithoutAReportServesEarlierReceipts`.
