# A deposit had no camt.053 statement

**Found by** an independent test of the clients.

**How it showed.** `marrow statement deposit/1 --format camt.053` exited with 1 and `unknown_member`. The other formats worked.

**Cause.** The command read the key handovers of the account's member, and `deposit` is not in the registry.

**Fix.** It skips that request for a deposit, at no cost.

**Test.** `TestCamtOfADepositHasItsBalance`.
