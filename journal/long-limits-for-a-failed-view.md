# A view that could get no permit waited for a slow signer

**Found by** `TestRandomFailovers`, in about one seed of 1,900 ([failover-seeds.md](failover-seeds.md)). One view stayed open for 6 slots.

**Cause.** The [longer limits](slow-store-queued-approvals.md) applied whenever every permit needed a slow validator, also if the view's proposal could not get one.

**Fix.** They now apply only while the proposal's kind can be completed by the incarnations that it lists. Of 13 seeds that fail at 7954be2e, 9 pass with this change.

**Second fix.** In 1273, 1401, 100103 and 120726 a needed validator did not approve, for example because it had refused the proposal's source. Only the leader can tell that from a slow approval.
A slot after its proposal, it leaves out the validators that have neither approved nor reported being slow. If no permit is then possible, its ordinary limits apply, and it sends its timeout to all.
That ends their longer limits. A faulty leader gains nothing, since it can fail its view anyway. It needs no new message, so nodes of 6412435f just count the timeout.

**Cost.** One pass over the candidate list per census, only while every permit needs a slow validator, and one broadcast in such a failed view.

**Tests.** `TestViewWithAnUnlistedCandidateDoesNotWaitForASlowSigner` and `TestProposalNeedsThePresentIncarnationsOfItsSigners`. `TestViewWithoutANeededApprovalDoesNotWaitForASlowSigner` covers the second fix.
