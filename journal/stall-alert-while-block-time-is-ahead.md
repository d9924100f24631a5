# The alert for stalled finality was silent while block time was ahead

**Found by** an independent test of the operator's tools.

**How it showed.** With block time one hour ahead, 40 slots without a block gave `marrow_finality_age_seconds` a value of -3578.

**Cause.** The metric subtracted the block time from the local time. Readiness already used the block's arrival in that state.

**Fix.** The metric uses the age of readiness, at no cost. The explorer had the same subtraction, and showed "0.0 s ago" for as long. It now shows "Dated ahead".

**Tests.** `TestFinalityAgeMetricGrowsWhileBlockTimeIsAhead`, and the browser test "a block whose time is ahead is not shown as new".
