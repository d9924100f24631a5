# A host that took over during a view never got its proposal

**Found by** seed 533 of `TestRandomFailovers`, with the [second fix of slow signers](long-limits-for-a-failed-view.md). A mass restart's view stayed open for 6 slots.

**Cause.** A leader sends its proposal to one instance of each key, and repeats it only on a new connection. The hosts of a needed pair changed roles 0.6 s after it.
The view also had the longer limits, although no disk was slow any more. A host that has waited for its partner repeats the partner's report of being slow until the next block.
Both hosts had waited, so each kept repeating the other.

**Fix.** For a slot after its proposal, the leader sends it to each pair's instance that becomes the preferred one. A majority permit or a mass restart lists that host already.
Only a host that can vote repeats its partner's report.

**Limit.** A validator that reports being slow, and never approves, still holds its view for 6 slots if the permit needs it. No leader can tell that from a slow write.
`TestViewWithoutTheApprovalOfTheSlowSignerEndsInTime` is its expected failure. A shorter limit would end the views whose approval is only slow.

**Cost.** One pass over the connected pairs in each step of a leader.

**Tests.** `TestStandbyThatTakesOverGetsTheCurrentProposal` and `TestHostsOfAPairDoNotRepeatEachOthersReportOfBeingSlow`.
