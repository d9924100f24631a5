# A dishonest node made a settled payment look unpaid

**Found by** a documented limit.

**How it showed.** A proxy omitted the payee or the key from the member list, and reported the ID as unknown. The repeat of a settled `transfer` exited with 1.
So did `receipt`, `return` and `pay` when the proxy refused a lookup with `unknown_member` or `invalid_request`.

**Cause.** A refusal was repeated at a current block, but its facts were still the node's claims.

**Fix.** Exit code 1 needs a proof, unless the command has generated the ID.

| Claim | Now |
| --- | --- |
| A member or account does not exist | The registry of a block after the local clock must lack it. Accounts are never closed, so it never existed. |
| A key is no member's, or may not sign an operation | Exit code 3. The registry proves only the present keys, and no proof shows that a removed key has not used the ID. |
| The payment to return has no outcome | Exit code 3, as in `receipt` |
| Any other refusal of a lookup or of the member list | Exit code 3 |

**Cost.** A mistyped account needs one more request, and a block after the local clock. A wrong key with `--id` gives 3 instead of 1; its message still names the cause.
Five assertions that expected 1 for such unprovable refusals now expect 3.

**Test.** `TestDishonestNodeDeniesNoSettledPayment`.
