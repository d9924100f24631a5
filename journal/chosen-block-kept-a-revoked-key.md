# A chosen block kept the transfers of a revoked key

A documented limit. The export listed them and exited with 0.

**Cause.** A block cannot be exported in part.

**Fix.** The export fails and names the first such block. The members export an earlier one, after which the other transfers are repaid, or agree on `--keep-conflicts`.

**Cost.** A routine key rotation on the other branch causes that refusal too.

**Test.** `TestExportRefusesABlockWithTransfersOfAContradictedKey`. `TestRandomForkIsRepaidOnceFromEveryBlock` requires the refusal wherever its model has such a transfer.
