# A network that had lost its quorum served no statements after a restart

**Found by** an independent test of the clients.

**How it showed.** Two of four validators were lost. The others stopped their nodes for `genesis export`, and started them again. Both stayed `recovering`, and refused
`statement --stale`. The successor refers its members to those nodes for earlier periods.

**Cause.** Recovery needs a quorum, and `Marrow-Allow-Stale` did not apply to a recovering node.

**Fix.** It now applies once the sync has stalled: the node has blocks, no peer claims a later one, and none has arrived for 5 slots and 3 seconds since the start. So an ordinary restart
still catches up first, and a node with an empty disk answers nothing. Without the header nothing changes. With it, a statement without an end is not `complete`,
and an unknown ID, the streams and submissions are still refused.

**Cost.** None for other requests.

**Test.** `TestRecoveringNodeServesStaleReadsOnlyWithoutSyncProgress`.
