# Snapshots above a lowered tip lost their packs

- **Found by:** a reading of the code during an independent test of storage.
- **Cause:** only snapshots up to the tip kept their packs, and a new pack's number depended only on the existing files. A snapshot could so refer to another one's bytes,
  which its root then rejected.
- **Fix:** every snapshot file keeps its packs, and a new pack's number exceeds all that any of them names.
- **Tests:** `TestSnapshotAboveRewoundTipKeepsItsPacks`, `TestNumberOfLostPackIsNotReused`.
