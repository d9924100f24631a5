# A cut-off node with a slow clock acted as if it had the latest block

**Found by** an independent test of the core.

**How it showed.** With a clock 15 s slow, it called the double vote of a newly registered validator `invalid_evidence`. It also became ready again 15 s into the partition.

**Cause.** Both decisions compared the tip's time with the local clock. Readiness used the time since the tip's arrival only while the tip was dated ahead.

**Fix.** Both use the larger of the two ages. With right clocks the tip's time is the earlier one, so nothing changes.

**Tests.** `TestUnknownSignerIsRetryableWhileTheNodeIsBehind`, `TestFinalityBecomesStaleWhileBlockTimeIsAheadOfTheClock`.
