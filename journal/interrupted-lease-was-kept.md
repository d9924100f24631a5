# Ctrl-C during the lease's submission blocked the corrected file

**Found by** an independent test of payments.

**How it showed.** An interrupted run reported that it had sent nothing. The corrected file then waited 5 minutes for its lease.

**Cause.** The run forgot a lease whose receipt it had not yet seen.

**Fix.** A canceled run waits up to 5 s for that receipt, and releases the lease if the memo is its own. Another run may have won the ID, so it releases nothing without the receipt.

**Cost.** Such a run exits about one slot later. After a timeout, or if finality takes over 5 s, the lease still has to expire.

**Test.** `TestRunThatIsInterruptedWhileItsLeaseIsInFlightReleasesIt`.
