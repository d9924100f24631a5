# No node pruned headers if an earlier release had pruned the first blocks everywhere

- **Found by** reading, when [headers were first pruned](pruned-headers.md). Each node grew by 117 MB a day, and so did the time of its start.
- **Cause:** headers are pruned from the first one on, and only if they are attested. An attestation needs the bodies, so none began at height 1.
- **Fix:** a node asks the archive nodes, once per group of blocks, whether they keep every header below the first attested block. It prunes those once as many name its hash of the last one as a block needs stores.
  A node of 6412435f does not know the query, and counts as lacking them.
- **Rejected:** to rely on the rule that archive nodes keep all headers. A new or erased one may not have fetched them yet, and nothing could replace them.
- **Remains,** by the code: an erased archive node lists those blocks as missing for good, so it never confirms their headers. If too many have been erased before the other nodes prune, those keep all headers.
- **Test:** `TestHeadersOfBlocksThatNoNodeHasArePrunedOnceEnoughArchiveNodesHaveThem`, with a mutant of the count.

## Two related limits stay open

| Limit | Why it is not fixed | Expected failure |
| --- | --- | --- |
| An archive node loads a summary of each page of its vote index | It needs a second level of the index, in a new format. Larger pages would only divide the growth, and slow each check of a vote. | `TestStartOfAnArchiveNodeLoadsABoundedPartOfItsVoteIndex` |
| [Observers use no relays](attestations-through-relays.md) | A route also changes a peer's health and the choice of disseminators, so observers need routes of their own. The simulator has no listed observers to check those with. | `TestObserverAttestsAcrossACut` |
