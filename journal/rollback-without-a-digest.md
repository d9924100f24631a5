# A sync and a restart hid a rollback that only missing blocks had shown

**Found by** a review of the fix for [a forgotten rollback](forgotten-rollback.md), and confirmed in the simulator.

**Symptom.** After a restore and a reboot, a node refused `confirm-intact`, because it lacked the block of its checkpoint or of its stored proofs. It synced that block,
was restarted, and accepted the confirmation. It did not count as intact by itself, as the review had suspected: the first start deletes the digest.

**Cause.** Only a mismatching digest and damaged watermarks left the marker.

**Fix.** Lost blocks leave it too. A later checkpoint alone proves nothing, since an operator can give one to an intact node. So the node stores the height of each checkpoint
that it writes itself, in `trust/checkpoint.json.own-height`, and a tip below that leaves the marker. A review found that a `trust/` copied from another node then looked like a rollback, so the file also has the transport key.

**Cost.** Two fsyncs per checkpoint. A node whose last blocks were damaged cannot be confirmed until it has been `active`.

**Tests.** `TestRollbackWithoutADigestPreventsAConfirmationAfterASync` and `TestCheckpointOfAnotherNodeIsNoRollback`. Every simulated start fails if a disk that was never restored has the marker.
