# A slow leader was drawn repeatedly

**Found by** the simulator: a leader without enough CPU time was drawn four times in a row, and each view took over a slot.

**Cause.** In a stall, no suspended leader was replaced, because a slow one is better than none.

**Fix.** Without congestion, a leader that was suspended for two of its consecutive views is replaced at once in the rest of them. Suspensions end once they exceed a third of the stake.

**Rejected.** Replacing every leader that has failed once in the stall. Views then changed faster than `TestRepeatedJustificationsArePaced` allows.

**Cost.** One view change, if that leader has recovered meanwhile.

**Test.** `TestLateLeaderCostsAtMostTwoConsecutiveViews`.
