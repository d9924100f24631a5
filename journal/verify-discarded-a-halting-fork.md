# `verify` discarded the report of a fork that had halted every node

**Found by** an independent test of the core.

**How it showed.** A fork outlasted the unbonding period, and a deposit lowered the offenders to 32.9%. After verifying the report, offline `verify` accepted contradictory receipts.

**Cause.** The command discarded a report that looked obsolete from its checkpoint. Nodes decide by the era's end, the current period and the deposits, none of which a checkpoint has.

**Fix.** Such a report is saved under its own name. It disputes receipts unless a node answers, which then decides. Copying the node's rule was rejected, because its inputs are unavailable offline.

**Cost.** After verifying a report that paid-out keys have fabricated, a user gets exit code 3 for later receipts until they pass `--node` or delete `old-fork-report-*.json`.

**Test.** `TestOldForkDisputesReceiptsUnlessANodeRuns`.
