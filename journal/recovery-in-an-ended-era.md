# A restored validator recovered in an ended era, and forked the next one

**Found by** an independent test of the core.

**Symptom.** With stakes of 34, 31 and 35, the first validator withdrew 3, and was cut off before the certificate that finalized that block. The third was restored while the second was paused.
It was `active` after 0.4 s, and finalized other blocks of the next era with the first. Two restores in turn did the same, with faulty stake never above a quarter.

**Cause.** Rule 12 proves something only about the era of the query. The lagging validator had current state and over a third of that era, but was in no certificate of the next.

**Fix.** While the block of the highest permit ends the era, a query must be complete under the next set too, which the executed block gives. If that block is final anywhere, every
complete query shows its permit. The certificate would not do: a replier that has itself recovered is only sure to have the permit. A key with current state is exempt, since it has signed nothing later.
The exception is a digest with a third of the next era's stake, whose [check](digest-of-a-former-host.md) needs a quorum of that era.

**On the way.** One of 3,000 seeds then waited during the replacement of a vote key, because the joining validator was an observer without current state. An observer whose first query
showed no such permit has signed in no later era, so it now has current state.

**Rejected.** Becoming `active`, and repeating recovery in the next era. The digest and the replies would then claim current state that holds for one era only.

**Cost.** A validator that is rebooted or restored while an era's last block awaits finality waits for the next era's repliers. That run equals the fork's, so the simulator's deadline
now excuses it. If the joining validator was rebooted in that interval too, and its stake is needed for the third, only the missing validator's return ends the wait: an observer cannot be confirmed.

**Tests.** `ended_era_test.go` in the simulator. Random seeds rarely get here, because their restores keep the checkpoint.
