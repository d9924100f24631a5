# One unreadable snapshot made all later ones fail

- **Found by:** an independent test of storage.
- **Cause:** each write read the extents of the older snapshots, and failed on EIO.
- **Fix:** a snapshot with a media error in its file or a pack is no longer listed, served or reused. It is deleted once a newer one exists.
- **Rejected:** deleting it at once. The error can be temporary, and a pruned node has no other way to its state.
- **Test:** `TestUnreadableSnapshotOrPackIsReplaced`.
