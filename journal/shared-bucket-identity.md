# One bucket counted as three stores

**Found by** a tester of version 5, on real processes (`operator/shared-bucket-counts-as-several-stores`). Five nodes of one bucket became archive nodes in one block, and attested
up to four store IDs. The new list took effect, and all ten nodes deleted blocks that only that bucket had.

**Cause.** Each node that found no `store-id` wrote its own, and overwrote another node's as damage. It read the object again only after 128 blocks. The object had no checksum,
so its loss or a changed bit also gave the bucket a second ID, while a stopped node's attestation of the first counted for a day.

**Fix.** A bucket has one ID for as long as anything remembers it.

| Rule | Covers |
| --- | --- |
| `store-identity` is created with `link` or `If-None-Match`, and a valid one is never replaced. | The race |
| It has a checksum, and it and `store-id` repair each other. | The loss or damage of one object |
| A node writes back the ID that it has read at the same location, with a new generation. That makes all nodes read their blocks back again. | The loss of both, or an emptied bucket |
| The node reads the ID after each block and after each group, and attests a new one only from the second read. | Stores that ignore the condition |
| Archive nodes whose shared buckets leave too few stores fetch their pruned blocks to their disks. | What 6412435f has left |

**Not chosen.** An ID from the URL fails for one directory with two mount points, and for two disks with one path. A checksum inside `store-id` would make
nodes of 6412435f overwrite it during an upgrade.

**Remains.** A node that has never seen the bucket draws a new ID if both objects are lost while every node that knew them is stopped.
A second tester showed that on real processes, with an erased node and with a changed path: four nodes of one bucket and one disk counted as three stores until the stopped nodes returned.
The documented way to copy a bucket leaves the same objects, so the node cannot tell the two apart. It could wait until every other attestation is renewed or has expired,
but that delays the replacement of lost archive nodes by a day. That was not built. `TestSharedBucketWhoseIDNoRunningNodeKnowsCountsOnce` is an expected failure.

**Cost.** Two small reads per block instead of one per 128, beside about 20. A copied bucket needs two objects deleted. `read-back` has [a second record](archive-node-after-a-downgrade.md).

**Tests.** `TestNodesThatFindANewBucketAtOnceGetOneIdentity`, `TestBucketKeepsItsIDWhenItsObjectsAreLostOrDamaged`, `TestSharedBucketThatLosesItsIDIsNoSecondStore`,
`TestNodesWhoseBucketsTurnOutToBeOneFetchTheirBlocksAgain`, `TestReadBackStateOfVersion1KeepsItsStoreAndHeights`.
`TestArchiveNodeAttestsOnlyWhatItCanRead` no longer expects a new ID for an emptied bucket, and still expects the smaller range.
