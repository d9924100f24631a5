# A threshold key was accepted as a payment key

**Found by** a documented limit.

**How it showed.** `member keys --add-payment-key` succeeded, and the key's transfers were refused. `--payment-key` and `keys combine --holder` took it too.

**Cause.** Every flag for a public key accepted a threshold key's file.

**Fix.** Those flags refuse the file. Letting such a key pay was rejected: its approvals count as operations, so a thief could crowd out the revocation.

**Later.** A threshold key's public key is a hash, and so a random point of the curve. Seven in eight lie outside the prime-order subgroup, where no private key's does. The flags refuse those in hexadecimal too.

**What remains.** [New keys avoid the eighth](unpublished-key-holders.md). For earlier keys it is distributed exactly like a single key. Only a proof of possession tells them apart, which would end the documented use of a bare public key.

**Tests.** `TestOneHolderOfATwoOfThreeKeyCanDoNothingAlone`, `TestThresholdKeyOutsideThePrimeOrderSubgroupIsNoPaymentKey`.
