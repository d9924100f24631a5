# Retries of members without a keeper filled their node

In a tester's case, `keeperless-retries-delay-own-member`, most archive nodes were down, and members without a node retried 30,000 transfers per second at a node with one core.
That node's own member got up to 144,173 refusals, and a p99 of 11 to 24 s.

Only the mempool knew that those members had no keeper, so each retry was decoded, verified and looked up first. The pacing of refusals counted such an answer as an admission.

Ingress now reads the mempool's list of those members. It refuses their new payments before the signature check, and a request that starts with only one such member's before its body is read. Those refusals are paced like `overloaded`.
A repeat still gets its outcome. The own member now has no refusal, and a p99 of 2.0 s. `TestMemberWithoutAKeeperIsRefusedByThePrefixOfNewPayments` shows it.
