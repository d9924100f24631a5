# A lagging node answered `convicted` for a key that was paid out

**Found by** a tester of version 5 (`record/convicted-after-payout`). A node resumed from a pause, got evidence, and answered `convicted`. The payout was already final, and no penalty followed.

**Cause.** The verdict came from the node's own state, and the quorum acknowledged only a copy. A current node had the same fault if the payout was approved but not final.

**Fix.** Each conviction passes one last check. A slot has at most one block, so the node knows the highest block that can exist, and the lowest that can release the key.
If those do not meet, it answers at once. Otherwise it asks all validators whether they hold the evidence and have approved no payout. A quorum that says so
intersects every quorum that could justify one. A process that started or took over after its last block's slot does not know its key's approvals, and stays silent.
Without that quorum, the node waits up to 3 slots for the penalty or the payout, and then answers `not_ready`.

**What failed.** Only waiting for the block failed four tests, which require `convicted` during a stall just before a payout. A height in the acknowledgment
would have needed a new message, and would have missed an approved payout. The query is a copy request that earlier releases leave unanswered.

**Cost.** One more round trip to all validators, only within 3 blocks of a possible payout or on a node that lags by an unbonding period.

**Tests.** `TestLaggingNodeConvictsNoKeyThatIsPaidOut` and `TestApprovedPayoutPreventsAConviction`, with four mutants. The simulator's expected failure
`TestEvidenceAfterTheLastApprovalStopsThePayout` had required the false answer, and now requires `not_ready`.

**A related lead, from reading.** A standby acknowledges a copy, and proposes it only after a takeover. It still compares the copy with every later block, and offers any evidence to the leaders. This was not changed.
