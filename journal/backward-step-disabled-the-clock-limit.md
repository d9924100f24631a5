# A backward correction disabled the limit on clock steps

**Found by** an independent test of the core.

**How it showed.** All clocks were 3 s fast, and were stepped back. Ten minutes later they jumped an hour ahead, one after another, and block time followed. A clock that had once been an hour ahead followed any later step of that size.

**Cause.** The [limit](clock-step-dates-blocks-ahead.md) measured each step from the highest offset that the clock ever had, and returned that offset while it withheld one. The node then differed from peers that had not stepped, and took that for a reason to follow.

**Fix.** While it withholds a step, a node keeps the time that it had just before. An earlier, higher offset excuses a step only if block time has agreed with it.

**Rejected.** Forgetting earlier offsets. After a wrong backward step of all clocks, block time falls back to them, and their correction would be withheld.

**Remainder.** A return to a wrong time that blocks once had is followed, because it equals that correction.

**Cost.** Two comparisons per reading of the clock.

**Tests.** `TestBlockTimeIgnoresAJumpAfterABackwardCorrection` and `TestClocksReturnToATimeThatBlocksHaveConfirmed`.
