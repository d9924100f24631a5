# Details were encrypted to the wrong keys

**Found by** a documented limit.

**How it showed.** A node could present a replaced owner key for 5 minutes. And the holders of a threshold key cannot read payments that precede its first signature.

**Cause.** Any proof of the last 5 minutes was accepted. A genesis, an admission and a proposal publish only the hash of a threshold key.

**Fix.** The proof must be of a block that is later than the payer's clock.

**Still open.** A threshold key is indistinguishable from a single one, so a payer could only refuse every member that has not signed yet. For keys that are already set, no other fix exists.
New ones would need their holders in the genesis, the admission and the proposal. Those format changes were not built.

**Cost.** A message waits for one more block, and for as long as the payer's clock is ahead. It is not sent while finality is halted. A clock that is behind leaves a window of that length.

**Tests.** `TestNodeCannotPresentAReplacedKey`. `TestHoldersOfAThresholdKeyThatHasNotSignedReadDetails` is an expected failure.
