# An export from a chosen branch repaid a key that this branch had revoked

Found by an independent test of the operator's tools. One branch removed a payment key, and on the other that key paid 900,000.00.
After an export from the first branch, `genesis repay` paid it with the owner key.

**Cause.** Revocations were collected only in discarded blocks.

**Fix.** The export executes every branch from the fork point. The choice of the block decides only what the genesis includes. A limit that an exported block
has set remains. What the exported blocks settled with a contradicted key cannot be undone, so its transfers [need a flag](chosen-block-kept-a-revoked-key.md), and it is listed in `kept-conflicts.csv`. It is not among
the conflicts, where a payer would pay it again.

**Cost.** With the other corrections of the export, 992,000 discarded transfers take 9.7 s and 288 MB instead of 7.2 s and 220 MB (medians of three runs on a shared machine).

**Test.** `TestChosenBranchContradictsTheTransfersOfKeysThatItRevoked`. `TestRandomForkIsRepaidOnceFromEveryBlock` exports and repays random forks from each block;
it passed with `-fork-seeds 150`.
