# Nodes ignored the correction of slow clocks

**Found by** an independent test of operations. It was a regression of the [limit on clock steps](clock-step-dates-blocks-ahead.md).

**How it showed.** All validators started with slow clocks, which were then set right. After a common error of 10 minutes, every payment got `expiry_too_far`.
After errors of 20 and 40 s, gaps of up to 22 slots went on without end.

**Cause.** Each node withheld its own step, and so kept its error. It waited for a peer with the new time, but every peer withheld a step too.

**Fix.** A node follows every step in its first 10 minutes, because its earlier time has no better source. Later it also follows a step if over a third of the stake
does not share its earlier time. Following whenever the wall clocks of a quorum agree was rejected: that is also the wrong step that the limit exists for.

**Cost.** A wrong step of a quorum within 10 minutes of its start is followed, as a wrong clock at the start is.

**Test.** `TestPaymentsSettleAfterSlowClocksAreCorrected`. The tests of withheld steps now first run for 10 minutes. `TestLateCorrectionOfEquallySlowClocksIsFollowed` and `TestBlockTimeIgnoresAJumpSoonAfterTheStart` are expected failures.
