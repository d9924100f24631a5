# One refused start of commit c1218f3 made the blocks since the upgrade unreachable

- **Found by:** an independent test of the upgrade.
- **Cause:** the checkpoint got [format version 2](rollback-erased-version-4-home.md) up to 512 blocks after protocol version 4 began. After an unclean stop, that release accepted the old
  checkpoint, and moved it past the journal records that it could not decode.
- **Fix:** finalizing the first block of version 4 writes the checkpoint.
- **Cost:** three syncs on the voting path, once.
- **What remains:** a store with a tip of version 2 or 3 must stay readable for those releases, so it cannot exclude c1218f3. Peers supply the skipped blocks.
- **Test:** `TestFirstBlockOfProtocolVersion4WritesItsCheckpoint`.
