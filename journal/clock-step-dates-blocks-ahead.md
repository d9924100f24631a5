# A step of a quorum's clocks dated blocks in the future

**Found by** a documented limit. An independent test of the ledger showed its worst form.

**How it showed.** The clocks of a quorum jumped 4 hours ahead for a few blocks, and receipts had future times for 20 hours. After a jump of over a day, verifiers
also refused the proofs of earlier receipts.

**Cause.** Validators took any wall time for true, and block times never decrease.

**Fix.** A running node ignores a forward step of more than 10 s and a slot, logs it, and reports it as its clock offset. It follows the step once a finalized block
has the new time, or shows that the old time was behind the chain, as after a boot with a reset clock. The time that a machine sleeps is no step.

**On the way.** Raising the limit to each justified slot would have let a leader advance it by its tolerance in every block. Limiting only the slot clock was not
enough: ingress would have taken finality for stale. Following a step slowly only trades one error for the other.

An independent test of this fix found a regression. A validator whose clock was rightly stepped during a halt was needed for the quorum, so no block could confirm
its step, and gaps reached 26 slots. Its reported offset was 0, because the step cancelled it. It now also follows the step if some validators have the new time and
the others are no quorum, and reports the larger of its two offsets (`TestClockThatIsCorrectedDuringAHaltFollowsThePeers`).

**What remains.** A process that starts with a wrong clock has no reference: that equals a long halt.

**Cost.** If a quorum's clocks are rightly stepped ahead, as after a pause of all their virtual machines, block time stays behind until two thirds have restarted.

**Tests.** `internal/testing/sim/clock_step_test.go`, `TestNowWithholdsOnlyLargeUnexplainedSteps`. `TestChainAheadOfCorrectedClocksFinalizesAndReturnsToRealTime` now
restarts its hosts to get ahead.
