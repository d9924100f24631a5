# The export accepted a halted node's truncated journal

**Found by** an independent test of [the earlier fix](damaged-journal-passed-the-audit.md).

**How it showed.** The runbook's backup of a halted node lost the end of its journal. The export lacked a transfer, and restored a key that the lost blocks had revoked.

**Cause.** A halt wrote no checkpoint of the block store, so the shorter journal equaled an earlier backup.

**Fix.** A halt writes the checkpoint, in the background. That is one more write per halt. A node that is stopped by a signal already wrote one.

**Test.** `TestTruncatedJournalOfAHaltedNodeIsNoEarlierBackup`.
