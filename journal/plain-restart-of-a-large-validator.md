# A plain restart of a large validator halted finality

**Found by** an independent test of recovery. A review found that the simulator and the lab's checker excused such restarts.

**Symptom.** One of three equal validators was down. Another restarted with its digest, and no block followed.

**Cause.** The first fix for [a former host](digest-of-a-former-host.md) never let a validator with a third of the stake count its own digest.

**Fix.** Another host of the key must have skipped two views, and proved that to over a third of the stake or to all validators. Every quorum includes one of
those. So the digest counts once another validator has replied, and is discarded if the first query shows a view more than one beyond the stored one.
Both checkers hold such restarts to the deadline again.

**What failed.** Also discarding the digest after one view that ended by timeouts. A plain restart beside a dead leader often ends there.

**Remainder.** A validator that is a quorum and reaches nobody still waits for a confirmation. So does one that has [missed views](missed-views-of-a-large-validator.md).
A former host passes the check if it alone had entered its last view, and its repliers were cut off in the first view after the other host's recovery.

**Tests.** `TestPlainRestartOfALargeValidatorNeedsNoMissingValidator`, `TestFormerHostOfAQuorumDoesNotFinalizeAlone` and `TestDeadlineAppliesToRestartsThatKeepTheirDigests`.
