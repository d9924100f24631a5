# Skipped views ran to their timeouts

**Found by** the simulator: 23 of 3,000 random fault runs had a finality gap of 4 to 8 slots. All were traced.

| Runs | Cause |
| --- | --- |
| 15 | The quorum needed a validator that skipped two views under rule 13, and the others waited through them, with limits that an outage had raised to over 2 slots. |
| 8 | A first query waited up to 4 slots for a height that a faulty peer claimed or did not state (rule 12). [Partly fixed](claimed-height-ignored-current-state.md). |

The first kind had two causes, often together.

- After `MaxOptionalViewChanges` failed views of any kind, no view ended early for a recovery, not even one whose leader skipped it. The outage had used them up. Those runs had
  reduced tuning, where that limit is 2. A script shows the same with the default of 8.
- A faulty validator that answered probes and withheld its approvals made the others look like a quorum.

**Fix.** A view always ends at once if its leader or over a third of the stake skips it: false claims of that kind gain nothing. A leader also times out after the
unscaled limit, and tells all, if the skipping validators would complete the signatures that it has. Verdicts that can be wrong have their own count, `RecoveryViewChanges`, which reduced
tuning does not lower. After it, every fourth view has the full limits. No rule of signing or recovery changed.

**Rejected.** Unscaled limits in every view that someone skips: one small validator could then fail all views of a slow network.

**Cost.** Without congestion, a view is lost if skipping validators would complete its quorum, and the other missing signatures take over half a slot.

**Tests.** `TestFinalityResumesWithinOneEpochAfterAnOutage` and `TestSkippedViewsEndAtOnceAfterManyFailedViews` fail without the fix. `TestOptionalViewChangesBetweenTwoBlocksAreLimited`
had required the wait for a skipping leader. `TestFalseSkipClaimsAndWrongVerdictsDoNotEndAllViews` replaces that part.
