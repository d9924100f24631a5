# `audit` passed a store that had lost its blocks

- **Found by:** an independent test of the runbook's procedures.
- **Showed as:** without its checkpoint and journals, a home passed at height 0 beside a snapshot of height 1,100.
- **Cause:** a read-only store recovers as a node does, and a node fetches what is missing. `archive verify` had the same gap: nothing was due.
- **Fix:** both call `Store.CheckTip`, which fails without an intact checkpoint, or with a snapshot above the tip.
- **Test:** `TestStoreThatHasLostItsLatestBlocksFails`.
