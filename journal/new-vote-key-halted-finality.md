# The replacement of a vote key halted finality while one validator was down

**Found by** an independent test of the core.

**Symptom.** One of three equal validators was down, and another replaced its vote key. The new node stayed `recovering`, although no process had restarted.

**Cause.** The old key's current state left the set, and the new key began recovery like a rebooted one.

**The attempt** (e7220d4). A [joining validator with current state](recovery-in-an-ended-era.md) kept it at its activation, unless it was connected to another instance of its key.

**Why it was removed.** A review found that it weakened recovery, and the simulator confirmed it. With stakes of 30, 40 and 30, the new key of the second validator runs on two hosts that
do not reach each other. A partition at the activation leaves each beside one other validator. With the attempt both ended their queries, so each side had a quorum. Without it both wait.

**Rejected.** Current state only for the process whose own activation was finalized. That process is unique, but the other host can still recover by a confirmation, or beside a Byzantine replier.
The first host gets the same replies as a key with one host, so any rule that ends this wait admits that fork.

**Cost.** If one validator is missing and the others with current state hold at most a third, the new key needs one `marrow confirm-intact`. It is a known issue.

**Tests.** `TestTwoHostsOfANewVoteKeyHaveNoCurrentState` failed with the attempt. `TestConfirmedNewVoteKeyNeedsNoMissingValidator` passes, and `TestNewVoteKeyNeedsNoMissingValidator` is an expected failure.
