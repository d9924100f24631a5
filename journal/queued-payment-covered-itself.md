# A queued payment to its own account settled without funds

**Found by** a tester of version 5, from reading. An account with 100 queued 150 for itself, and got a `settled` receipt, which a plain transfer does not. No balance was wrong.

**Cause.** Gridlock resolution took the payment's credit as cover for its debit.

**Fix.** In version 6, such a payment does not cover itself. It settles once funds arrive. A cycle through two accounts still settles, as documented. It costs nothing.

**Test.** `TestQueuedPaymentToItsOwnAccountNeedsFunds` shows both versions, and has a mutant.
