# A node whose data was removed kept running, and gave no finalizing vote

- **Found by** the [table of outages](outages-of-dependencies.md), in the row `disk/loss`. It showed only if no new file was due after the removal: once in its first eight runs, and then in 30 of 30 processes that repeated the row.
- **Cause:** writes to the open journal kept succeeding, but reads open it by its path. The signer could not read the header of any new block, and refused its vote without a message. If the quorum needed the node, no block ended the group, so no write ever failed.
- **Fix:** if a stored candidate is unreadable and the open journal has no file, the store fails its next write. The node exits with that cause, and its restart syncs from its peers.
- **Cost:** none, since only a failed read checks the file.
- **Tests:** `TestRemovedJournalFailsTheWritesAfterARead`, and that row, which then passed 80 of 80 runs.
