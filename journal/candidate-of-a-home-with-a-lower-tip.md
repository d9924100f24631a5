# The export ignored the candidates of a home with a lower tip

**Found by** an independent test of the operator's tools, as a lead from the code.

**How it showed.** One home had finalized block 1. Another lacked that certificate, but had blocks 1 and 2 as candidates. A lost validator could have
finalized block 2, yet `unproven-transfers.csv` was empty, so no payer was asked for a receipt.

**Cause.** `visitCandidates` skipped every home whose tip another home extends.

**Fix.** It reads the candidates of all homes, and lists those that descend from a last tip. The cost is one read of each further home's few candidates.

**Test.** `TestExportListsACandidateOfAHomeWithALowerTip`, which also repays the transfer with `--receipt`.

**Two other leads of that test, left as they are and now in docs/successor.md.** The repayments of two branches can together exceed a payment key's daily limit.
Each has a receipt, and the owner key signs the repayment, so dropping one would lose a confirmed transfer. A readmitted member that changes its owner key before the
repayment is refused as `other_member`. Its key handover names the earlier key, but the ledger cannot check that claim, so another member with the name could forge it.
