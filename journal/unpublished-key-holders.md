# A threshold key that had not signed could not read payment details

**Found by** a documented limit.

**How it showed.** A message paid such a member with exit code 0. No holder could ever decrypt its parties and remittance text.

**Cause.** A genesis, an admission and a proposal carry only the key's hash. Payers encrypted to that, and nobody has its private key.

| Option | Verdict |
| --- | --- |
| Carry the holders in all three | Not built. It changes the genesis hash, two signed operations and the stored proposal, needs version 4, and misses a key that is passed in hexadecimal. |
| Refuse a threshold key in those commands | It ends the documented m-of-n key of the cooperative at the launch. |
| Let the payer refuse such a payee | At first rejected, because [one key in eight](threshold-key-as-payment-key.md) is not recognizable. Now the fix. |

**Fix.** No protocol version requires sorted holders, and each order gives another key. `keys combine` takes the first order whose key lies outside the prime-order subgroup, where no single key does.
`pay`, `tx sign` and `tx submit` refuse details for such a payee until the ledger has its holders. The same test keeps every new key's hexadecimal form from passing as a payment key.

**Cost.** A message with such a payee is refused whole until that key has signed once; CSV files and `transfer` are not affected. `keys combine` finds no order for 1 in 8 single holders, 1 in 64 pairs
and 1 in 262,144 triples, and then asks for a new holder key. One new key in eight differs from what an earlier release derives, which also refuses its file. `--sorted` recreates the earlier key.

**What remains.** One in eight keys of earlier releases, or of `NewThresholdKey` without `MakeRecognizable`, is a uniform point of the subgroup, exactly like a single key. Until it signs, the ledger has nothing else about it.
A payer could only refuse every member whose owner key has never signed, which is the normal state of an offline key.

**Tests.** `TestDetailsWaitForTheHoldersOfAThresholdKey`, `TestNoNewThresholdKeyPassesAsASingleKey`. `TestHoldersOfAnEarlierThresholdKeyThatHasNotSignedReadDetails` and
`TestBarePublicKeyOfAThresholdKeyIsNoPaymentKey` are expected failures.
