# A threshold key that has not signed cannot read payment details

**Found by** a documented limit. It is still open.

**Cause.** A genesis, an admission and a proposal carry only the key's hash. Payers encrypt to that, and nobody has its private key.

| Option, none of them built | Why not |
| --- | --- |
| Carry the holders in all three | The fix for new keys. It changes the genesis hash, two signed operations and the stored proposal, and an offline signer must know that version 4 is active. Keys that are set already stay unpublished. |
| Let the payer refuse such a payee | [One key in eight](threshold-key-as-payment-key.md) is not recognizable. One silent payee would also block a whole message, while the payer can still supply the details. |
| Refuse a threshold key in those commands | It ends the documented m-of-n key of the cooperative at the launch. |

**Test.** `TestHoldersOfAThresholdKeyThatHasNotSignedReadDetails` is an expected failure.
