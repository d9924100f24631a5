# An interrupted backfill ended the search for earlier payments

**Found by** an independent test of payment files, and a review that saw `pay` match on an error's text.

**How it showed.** An erased node lost its links during its backfill. Through it, `pay` then settled a new export and a rewritten row again. No node had pruned anything.

**Cause.** A stalled download leaves blocks of which the node has only the IDs. `pay` took those for blocks that every peer has pruned.

**Fix.** The problem has the field `body_missing`, which a node sets only after peers have refused the body. `pay` takes it for [a gap](changed-id-in-a-history-gap.md)
only after 3 s without progress, and only if the block is older than the minimum retention.

**Cost.** 3 s per search on a node whose peers have all pruned what it lacks.

**Tests.** `TestSearchWaitsForBodiesThatABackfillIsFetching`, `TestSearchDoesNotTakeARecentMissingBodyForAPrunedOne`, `TestSyncFromPrunedPeers`.
