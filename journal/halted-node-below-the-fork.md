# A restored, halted node served old balances as current

**Found by** an independent test of the slashing fixes. Keeping the halt in `trust/` had introduced it.

**How it showed.** With its `data` erased, a halted node stayed at height 0. `marrow balance` printed the genesis balance and exited with 0.

**Cause.** Only heights from the fork on are disputed, and a halted node was never `behind`.

**Fix.** A halted node whose last block is below `disputed_height` is `behind`.

**Cost.** Such a node serves the latest state only with `--stale`.

**Test.** `TestHaltedNodeBelowTheForkIsBehind`.
