# A full or read-only archive looked healthy, and a merge outwaited its repair

- **Found by** the [review of checks and delays](outages-of-dependencies.md#the-review-of-the-other-checks-and-delays).
- **Cause:** the probe wrote its object only if that was missing. A store that refused writes showed no error until a group was due, which is three days for a new node with the default retention.
  Separately, the retries of a merge of the archive's index doubled up to 2,048 s.
- **Fix:** each node writes a new object once per 256 blocks, and a failure shows in the status and the alert. The retries wait at most 32 s.
- **Rejected:** to replace one object. A bucket with a retention policy can refuse that, and would alarm for good.
- **Cost:** 169 objects of 15 bytes per node and day with 2 s slots, beside 43,200 blocks.
- **Tests:** `TestStatusNamesAnArchiveThatRefusesOnlyWrites`, `TestRetryFollowsTheEndOfALongOutage`.
