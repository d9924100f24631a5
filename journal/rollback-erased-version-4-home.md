# One start of commit 3c61a0d on a pruned home of protocol version 4 erased its ledger

- **Found by:** an independent test of the upgrade, before version 4 was released.
- **Cause:** that release takes a snapshot that it cannot decode for damage, and [resets a pruned store](unusable-snapshot-reset-pruned-node.md). No file of version 4 made it exit first.
- **Fix:** once the tip has version 4, the block store's checkpoint has format version 2, which that release refuses. It is written before any snapshot of such a block.
  Until then it keeps version 1, so a rollback remains possible.
- **Test:** `TestCheckpointOfProtocolVersion4IsRefusedByEarlierReleases`.
