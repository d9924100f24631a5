# `confirm-intact` reported success while the store failed

**Found by** a tester (`confirmation-accepted-but-lost`). The node stayed a candidate, and the confirmation would have taken effect whenever the store returned.

**Cause.** The node answered before the signer had stored the confirmation. A waiting node makes no swap, so it had not noticed the failure either.

**Fix.** The answer comes from the signer's response, with the reason of a refusal. A failed swap removes the confirmation from the suspended incarnation. After a crash between
the record and the swap the confirmation holds, and the command says that it has no answer.

**Cost.** The command waits up to 20 s for a node that has crashed, in place of 5 s.

**Test.** `TestConfirmationWhoseSwapFailsNeverTakesEffect`.
