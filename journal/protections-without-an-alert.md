# An outdated checkpoint and half a pair had no alert

- **Found by** the [review of checks and delays](outages-of-dependencies.md#the-review-of-the-other-checks-and-delays).
- **Cause:** only the log said that the trusted checkpoint could not be written, and only the status that a pair lacked its other host. Both would first have shown in a restore or a mass restart.
- **Fix:** the warning `checkpoint_not_saved`, the metric `marrow_lacks_partner`, and an alert for each.
- **Tests:** `TestUnwritableCheckpointIsDiagnosed`, `TestPairWithoutItsSecondHostIsDiagnosed`.
