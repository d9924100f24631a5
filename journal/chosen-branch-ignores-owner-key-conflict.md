# An export from a chosen branch ignored conflicting owner keys

Found by an independent test of the operator's tools. The branches replaced one owner key by different keys.
The export installed the chosen branch's key, and refused `--owner-key`.

**Cause.** Only the exported block's owner key was tested for a revocation. Validators had the same fault: the other branch does not know a vote key that the chosen
one has installed, so its penalty or its own replacement was lost.

**Fix.** The export compares each member's sequence of owner keys from the fork point, and follows a validator through the keys that it has replaced.

**Test.** `TestChosenBranchNeedsTheAgreedOwnerKey`, `TestChosenBranchComparesValidatorsFromTheForkPoint`.
