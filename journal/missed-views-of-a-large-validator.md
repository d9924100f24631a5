# A large validator that had missed views waited after a plain restart

**Found by** an independent test of recovery. A script then showed the same for a restart at the end of an era.

**Symptom.** One of three equal validators was down for a few blocks, and returned when another had stopped. No block followed.

**Cause.** Missed views were taken for the recovery of [another host](plain-restart-of-a-large-validator.md). But the others are a quorum without exactly a third, and
the end of an era skips views.

**The attempt** (f7479bd). Every quorum includes a replier to that host's second query. So a reply stated the view of the key's last second query, and the digest counted if a quorum
had answered none beyond the stored view. That ended the wait, except under protocol version 3, beside a restarted replier, and after two changes of era.

**Why it was removed.** A review found that it weakened recovery, and the simulator confirmed it. Of three equal validators, the first stops, and the second is cut off a few blocks later.
The first key moves to another host, whose operator confirms the copied disk. It recovers with the third validator, and finalizes blocks. The former host then starts beside the second validator, which truthfully
has answered no query. With the attempt it ended its query three blocks below the final height, and without it the missed views stop it. A missed end of an era gives the same result.
By reasoning, a Byzantine replier with 1% of the stake can replace the confirmation. These runs are outside the guarantees, but they lose finalized blocks, and the wait loses only time.

**No safe fix exists.** The former host has the disk, the digest and the replies of the plain restart. Any rule that ends the one wait ends the other.
Likewise, a validator that is a quorum alone and reaches nobody gets no message, whether or not another host has signed.

**Cost.** The wait is a known issue under every protocol version. It ends with the missing validator's return, or with one `marrow confirm-intact`.

**Tests.** `TestFormerHostWaitsBesideAReplierThatTheOtherHostHasSkipped` failed with the attempt. `restart_recovery_test.go` in the simulator has the expected failures.
