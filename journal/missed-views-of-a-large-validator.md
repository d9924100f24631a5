# A large validator that had missed views waited after a plain restart

**Found by** an independent test of recovery. A script then showed the same for a restart at the end of an era.

**Symptom.** One of three equal validators was down for a few blocks, and returned when another had stopped. No block followed.

**Cause.** Missed views were taken for the recovery of [another host](plain-restart-of-a-large-validator.md). But the others are a quorum without exactly a third, and
the end of an era skips views.

**Fix.** Every quorum includes a replier to that host's second query. From protocol version 4, a reply states the view of the key's last second query. If a quorum has answered none
beyond the stored view, the digest counts. Each of these limits is needed:

- A replier states at least its own last skipped view, since its earlier process may have answered. A registered pair states nothing.
- The repliers must be a quorum of the stored era and of the current one, with no era between them.
- Views that cannot have ended without the key's signature still discard the digest.

**What remains.**

- A validator that is a quorum alone and reaches nobody gets no message, whether or not another host has signed. No fix is possible: promises 1 and 5 demand opposite actions in equal runs.
- It still waits if a needed replier has restarted during its outage, or after two changes of era. Repliers would have to store the views, which was not built.

**Cost.** Eight bytes in the replies to at most three validators. The argument fails if the other host skipped repliers by a confirmation of its copied disk, or if a Byzantine replier lies.
Missed views caught a part of those cases by chance, and for a key with exactly a third no longer do. Both were outside the guarantees before.

**Tests.** `restart_recovery_test.go` in the simulator, with two expected failures.
