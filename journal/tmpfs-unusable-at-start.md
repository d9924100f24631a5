# A node never used a tmpfs that was unusable at its start

- **Found by** the [table of outages](outages-of-dependencies.md), in the row `tmpfs_store/refusal`. The warning stayed after the repair.
- **Cause:** the start decided once whether the process had a volatile digest store, and a file system for the markers of a halt.
- **Fix:** the node tries again in each slot. The store and the markers count as absent until that succeeds, and the incarnation then moves as to a newly configured store.
- **Rejected:** to treat such a tmpfs as a failing store. A machine without one could then never be confirmed.
- **Cost:** a halted node without tmpfs keeps logging that it cannot write every file of the fork.
- **Test:** that row.
