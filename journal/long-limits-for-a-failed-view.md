# A view that could get no permit waited for a slow signer

**Found by** `TestRandomFailovers`, in about one seed of 1,900 ([failover-seeds.md](failover-seeds.md)). One view stayed open for 6 slots.

**Cause.** The [longer limits](slow-store-queued-approvals.md) applied whenever every permit needed a slow validator, also if the view's proposal could not get one.

**Fix.** They now apply only while the proposal's kind can be completed by the incarnations that it lists. Of 13 seeds that fail at 7954be2e, 9 pass with this change.

**Remainder.** In 1273, 1401, 100103 and 120726 a needed validator did not approve, for example because it had refused the proposal's source. Its peers cannot tell that from a slow approval.
They do not all get its timeout, and a validator also signs after one. A fix needs a refusal that reaches every validator, or limits that follow the slow validator's reported delay.

**Cost.** One pass over the candidate list per census, only while every permit needs a slow validator.

**Tests.** `TestViewWithAnUnlistedCandidateDoesNotWaitForASlowSigner` and `TestProposalNeedsThePresentIncarnationsOfItsSigners`. `TestViewWithoutANeededApprovalDoesNotWaitForASlowSigner` is an expected failure.
