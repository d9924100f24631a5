# An export omitted a damaged unfinalized block

**Found by** a review of the code, and confirmed by the test.

**How it showed.** With one flipped bit in a block above the home's tip, `genesis export` succeeded, and `unproven-transfers.csv` lacked that block's transfers. No payer was asked for a receipt.

**Cause.** Recovery does not scan the records that precede the checkpoint, and `ReadCandidates` skips a damaged candidate, which a running node fetches again.

**Fix.** The export reads all candidates, and fails if one that descends from a last tip has no intact copy in any given home.

**Limit.** A start of the node discards the damaged candidate without a trace. That is also how members accept the loss.

**Test.** `TestExportRefusesADamagedCandidateWithoutAnIntactCopy`.
