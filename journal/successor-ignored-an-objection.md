# A successor gave a member's accounts to a key against which it had objected

**Found by** an independent test of fork recovery. The objection settled on one branch, and the proposal's delay ended on the other.

**Cause.** The export adopted any replacement of an owner key that only one branch had. That is right if the old key has signed it, but a proposal relies on the absence of an objection.

**Fix.** A key that a proposal has installed needs `--owner-key` unless every branch has it. Looking for the objection would miss a member that never saw the proposal on its branch.

**Cost.** One more agreed flag in that case. If the old key is kept, its transfers that only the other branch has settled are conflicts, which the member repeats by hand.

**Test.** `TestOwnerKeyFromAProposalOfOneBranchNeedsAnAgreement`.
