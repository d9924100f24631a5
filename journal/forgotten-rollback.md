# A second start forgot a detected rollback

**Found by** an independent test of recovery.

**Symptom.** A restored node showed no confirmation code, but showed and accepted one after a restart. The false confirmation forked the ledger.

**Cause.** The first start deleted the mismatching digest, which was the only record of the rollback.

**Fix.** A mismatching digest or damaged watermarks leave a marker in `data`, which survives a reboot, and a digest that matches nothing, which survives
another restore. Both last until the node is `active`. [Missing blocks](rollback-without-a-digest.md) leave them too.

**Cost.** Two fsyncs at such a start. An intact home that is put back after a mistaken restore can be confirmed only after a reboot.

**Test.** `TestDetectedRollbackPreventsAConfirmationAfterFurtherStarts`.
