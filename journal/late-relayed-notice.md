# A late relayed notice hid a confirmation

**Found by** seed 1045439 of `TestRandomFaults` at 3a15455e ([fencing-seeds.md](fencing-seeds.md)).

**Symptom.** A leader counted a confirmed validator as a candidate, and skipped three views in a row.

**Cause.** A relay delivered the validator's earlier notice 1 ms after the direct one with its confirmation. Notices have no sequence number, so the last one counted.

**Fix.** A node ignores the relayed notices of an instance whose own connection works. It still takes them while that connection is silent, because the sender may have closed it.

**Test.** `TestLateRelayedNoticeDoesNotHideAConfirmation`, which was an expected failure.
