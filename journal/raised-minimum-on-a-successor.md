# On a successor, a raised minimum deposit removed a founder

**Found by** an independent test of [the earlier fix](raised-minimum-removed-founders.md).

**How it showed.** Four founders with 10,000 raised `min_deposit` to 12,000 and exported a successor. There, one exit unbonded a second founder entirely.

**Cause.** Forced withdrawals fall back to the minimum of genesis, and a successor's genesis has the raised minimum beside the smaller deposits.

**Fix,** in version 4. They fall back to the lowest of that minimum and the deposits of genesis. That costs one pass over the founders per block.

**Not changed.** Stake that a proposal has approved below all of those, as during a lowered minimum, is still part of a minimum deposit, and can leave with it. It is paid in full.
A floor at the approved stake would bring back [deposits of 0.01](forced-withdrawal-below-minimum.md).

**Test.** `TestExitOnASuccessorWithARaisedMinimumRemovesNoOtherFounder`.
