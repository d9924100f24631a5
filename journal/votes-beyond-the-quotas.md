# An offender filled its own quotas

**Found by** a documented limit, which an independent test reproduced.

**How it showed.** An offender showed 2,048 harmless votes over 32 connections. The node then refused both halves of its double vote, and it was paid out. Separately,
two small validators with one half each did not dial each other for minutes after a restart.

**Cause.** A refused vote was forgotten, and any fixed bound can be filled. Deferred dials ignored the vote checks.

**Fix.** The quotas now bound only what waits for a block. A client's vote beyond them is logged and indexed, so it meets every earlier and later vote of that node, and
peers compare it at once. The answer remains `vote_quota_exceeded`, since a restart ends that comparison. A node with overdue votes defers no dial.

Removing the cap of 32 clients was rejected. One client can still fill its own quota, and each loopback connection is a client, so the queue in memory would be unbounded.

**Cost.** Only the API token and the verification budget, a quarter of a core, bound the log's growth. At 1.5 ms per check, that is about 170 votes per second, and each needs a validator's key.

**What remains.** [A later fix](refused-votes-lost-in-a-restart.md) covers restarts, but not evidence that arrives after the payout's block is justified: that block may be
the only one that can be finalized, so refusing it would deadlock. Moving the payout only moves that moment.

**Tests.** `TestVotesBeyondTheQuotasConvict`, `TestNoDialIsDeferredWhileVotesAreOverdue`.
`TestEvidenceAfterTheLastApprovalStopsThePayout` is an expected failure.
