# A threshold key was accepted as a payment key

**Found by** a documented limit.

**How it showed.** `member keys --add-payment-key` succeeded, and the key's transfers were refused. `--payment-key` and `keys combine --holder` took it too.

**Cause.** Every flag for a public key accepted a threshold key's file.

**Fix.** Those flags refuse the file. Letting such a key pay was rejected: its approvals count as operations, so a thief could crowd out the revocation.

**What remains.** A threshold key's bare public key looks like any other, to the CLI and to the ledger.

**Test.** `TestOneHolderOfATwoOfThreeKeyCanDoNothingAlone`.
