# A deleted `trust/` stayed missing without a warning

- **Found by** a tester, who deleted the directory of a running node.
- **Cause:** the node compared each new validator set with the checkpoint in its memory, and wrote only after a change.
- **Fix:** it looks for the file in each slot. If that is missing, it warns with `checkpoint_not_saved`, and writes the next suitable block.
- **Cost:** one `stat` per slot, off the loop.
- **Test:** `TestDeletedCheckpointIsWrittenAgain`.
