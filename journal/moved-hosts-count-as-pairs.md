# Validators that have changed hosts still count as pairs

**Found by** an independent test of the core, as a regression of [the rule for pairs](pairs-with-a-third.md). It is open.

**Symptom.** Of six equal validators, one was down, and two had moved to hosts that began as standbys. After a reboot, those waited beside half of the stake with current state.

**Cause.** A pair expires after 64 blocks, and the wait prevents blocks.

**The attempt.** A takeover ended the pair. But the repliers cannot tell a stopped primary from a disconnected one. In the simulator, the standby of another key then took over on the smaller side of the next partition.
An expiry by time would allow the same in any long partition.

**Tests.** `TestPairStillCountsAfterItsTakeover` fails with the attempt, which is a mutant. `TestMovedValidatorsRecoverFromARebootBesideHalfOfTheStake` is an expected failure.
