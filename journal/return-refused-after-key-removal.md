# A settled return was refused after its key was removed

**Found by** an independent test of the clients.

**How it showed.** The repeated `return` gave `refused` and exit code 1. So did a `transfer --id` with a removed key, if another key of the member had paid that ID.

**Cause.** The search for the key's former member ran only with `--id`, and accepted only a receipt with that key.

**Fix.** `return` takes the member from the payment's receipt, and then searches for its derived ID. If a member has used the ID with another key, nothing links the removed key to it,
so the exit code is 3. It is 1 only if no member has the ID at a current block.

**Cost.** A key that never was a member's gives 3 if any member has used its `--id`.

**Test.** `TestRemovedKeyDeniesNoSettledReturnOrRepeat`.
