# One slow digest store stopped finality

**Found by** a tester (`slow-store-stops-finality`). A store answered in 2.5 s, and a majority permit needed its validator. No block was final for over 90 s.

**Cause.** The other validators timed out each view without it. It queued one swap per view, and so fell ever further behind.

**Fix.** A queued approval of an ended view and a queued vote that a later permit has superseded are dropped. After a failed view beside candidates, a proposal gets longer
limits while every permit needs a validator that reports being slow. No other leader would be faster, and that validator could block the permit anyway.

| Change | Longest gap in each run, against a deadline of 16 s; half of the runs with a mass restart |
| --- | --- |
| Dropping approvals | 15 to 50 s in 5 runs |
| Also 8 times the limits | 17 to 25 s in 6 runs. A view had to cover an earlier swap and its own. |
| Also dropping votes, and 24 times the limits | 11.8 to 15.3 s in 8 runs. A block takes two swaps, or 5 s, after those that are queued. |

**Cost.** In that state, a leader that answers probes and withholds its block delays finality by six slots. A validator that is a block behind with its signatures loses that vote's reward.

**Tests.** `TestSlowStoreGetsNoApprovalOfAnEndedView`, `TestViewWaitsForASlowSignerThatEveryPermitNeeds` and `TestWhichValidatorsEveryPermitNeeds`.
