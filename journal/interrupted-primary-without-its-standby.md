# An interrupted primary waits while its standby is down

**Found by** an independent test of failover pairs. Pairs held 40% of the stake, and one standby was stopped. Its primary was cut off for five blocks, and returned after another validator had failed.
70% of the stake was connected, but only 50% had current state, so finality stopped. With stakes of 35/35/30, two pairs and the third validator down, a pause of two slots did the same.

**Cause.** This is a cost of the fixes for [replaced](replaced-primaries-stayed-active.md) and [resumed](resumed-primary-of-a-quorum-key.md) primaries, and earlier commits continue here.
An interrupted primary keeps its current state only while its standby answers that it has not voted.

**Why it is open.** A standby that was down before the interruption can start during it and take over. The primary's own connections and clocks are the same in both runs.
If it kept its current state without an answer, it would complete the majority with a validator that changes sides, which is the fork of the replaced primaries.
The other repliers may know that no takeover has happened, but they neither store nor report that. The one attempt to use their knowledge failed, as the first of those files records.
No further fix was attempted. Left to try: replies that name the instances whose second queries the replier has answered.

**Remedy.** `marrow confirm-intact` on the primary, with the code in its status. On real processes, finality resumed within a second in both cases.

**Tests.** `TestInterruptedPrimaryWithoutItsStandbyResumes` is the expected failure. `TestInterruptedPrimaryWithoutItsStandbyResumesAfterAConfirmation` covers the remedy.
