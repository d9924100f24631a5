# Read errors during one start deleted the IDs of all pruned blocks

- **Found by:** an independent test of storage. It was a regression of [the fix for unreadable files](read-error-prevented-start.md).
- **How it showed:** the block store's checkpoint, or its snapshots, and both history manifests failed with EIO during one start. The node deleted its intact ID lists.
  When that hit every validator, no transfer settled again.
- **Cause:** the index replaced unreadable manifests if the store's pruned height was 0. The store resets that height when it loses its checkpoint or rewinds to genesis.
- **Fix:** the index asks `Store.MayHavePruned`, which also looks for `*.headers` files. Pruning writes them before it removes a body, and nothing deletes them.
- **Cost:** a node that has backfilled blocks without their bodies also refuses to start while both manifests are unreadable.
- **Tests:** `TestUnreadableManifestsCostNoIDAfterThePrunedHeightIsReset`, `TestMayHavePrunedSurvivesAResetOfThePrunedHeight`.
