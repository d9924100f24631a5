# EIO on one replaceable file made every start exit

- **Found by:** an independent test of storage.
- **Cause:** the fallbacks applied only to absent files and failed checksums.
- **Fix:** in the block store's checkpoint and logs, the vote index and `damaged-blocks`, unreadable pages read as zeros, which fail their checksums. An unreadable
  manifest yields to its copy. Watermarks, `votes.log` and pending evidence still end the start, since an older or empty state would be wrong.
- **On the way:** a disk that fails every read for a while would have read as empty, and been overwritten. So a start refuses an unreadable journal without a checkpoint,
  and two unreadable manifests on a pruned node. Skipped journal sectors are read again by later starts, and ID lists are dropped only once the error
  has repeated and peers serve them.
- **Not covered:** EIO from `open`, which means that the file system itself is damaged.
- **Tests:** `media_error_test.go` in `blockstore`, `history` and `voteindex`.
