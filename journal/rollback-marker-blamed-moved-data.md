# Moved data could not be confirmed

**Found by** a tester (`moved-data-cannot-be-confirmed`). The primary's intact `data` counted as restored on the standby's host.

**Cause.** The standby had copied its own rollback marker to tmpfs, where it blamed any record.

**Fix.** The file on tmpfs names the one record that a store has contradicted. Deleting the file was the plan, but a second restore of the same snapshot would then
go unnoticed, which `TestDetectedRollbackPreventsAConfirmationAfterFurtherStarts` forbids.

**Cost.** A second restore of another snapshot, with tmpfs as the store and before a registration, shows only if the checkpoint is ahead. `marrow restore` always shows.

**Test.** `TestRollbackOfOneRecordDoesNotBlameAnother`.
