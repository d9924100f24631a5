# A queued payment to its own account blocked a cycle

**Found by** a tester's record check of the upgrade to version 6, whose model expected one more release in a block.

**Symptom.** An account with 100 queued 200 for itself and then 300 for another, which queued 300 back. The cycle never settled, although version 5 settled it.
In the recorded run, a funded payment behind such a group settled one block late.

**Cause.** The fix in [queued-payment-covered-itself.md](queued-payment-covered-itself.md) debited a payment to its own account, and dropped its credit. So its amount was missing for the payments behind it.
The ledger's model and both checkers had copied that rule.

**Fix.** The credit covers the payments behind it. Each payment of a group needs its amount from the balance and the other accounts' payments, less what earlier ones have paid to other accounts.
That condition only gets harder with fewer credits, so the largest set is still unique. The three models now state it in that form.

**Rejected.** A second release after the group would not settle the cycle, and clients rely on a group's entries being the last later outcomes of their block.

**Test.** `TestQueuedPaymentToItsOwnAccountCoversThePaymentsBehindIt`, which has a mutant.

**Cost.** 8 bytes for each of the at most 8,192 payments that a block considers.
