# Overwritten data of an earlier release counted as original

**Found by** an independent test of the core, as a limit of [an earlier fix](backups-of-earlier-versions.md).

**Symptom.** `cp -r` wrote a recent backup over the only validator's home of commit 3c61a0d. This release then resumed without a confirmation, and settled an ID again.

**Cause.** Such a copy leaves the watermarks with the file times of a node's own write.

**Fix.** The block store's checkpoint and the history's manifest are installed by a rename, so neither is newer than its directory. If one is, data without an identity counts as a copy.

**Cost.** Eight system calls at the first start.

**Remainder.** The check misses a copy that omits both files, or later creates a file in each of their directories. A copy of the watermarks' content alone has the file times of a node's write,
and earlier releases store no sequence number outside that content. The backup must be under 10 minutes old.

**Tests.** `TestRestoreOfDataWithoutAnIdentityIsDetected`, and `TestIntactVersion3HomesResumeWithoutAConfirmation` for ordinary use. `TestPartialOverwriteOfDataWithoutAnIdentityIsDetected` is an expected failure.
