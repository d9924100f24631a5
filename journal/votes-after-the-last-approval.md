# Votes that come after the last approval of a payout

**Found by** a documented limit.

**How it shows.** The block that pays out a deposit is justified. A client then shows two conflicting votes of that key, and the node answers `convicted`. The block becomes final, and no penalty follows.

**No fix is possible.** A payout is certain once a quorum has sent its finalizing votes, which precedes every node's knowledge of it. Votes that arrive in that interval reach a node for which the withdrawal is not complete,
and to honor them would revert a finalized block.

| Option | Why not |
| --- | --- |
| Withhold approvals and votes from a justified block | It shortens the interval by one round, and does not end it. Every later block must build on that block, so its payout would still happen, or finality would stop for good. |
| A longer delay, or an account that is locked after the payout | The block that frees the money has the same interval. The payout already follows the promised wait by 12 blocks. |
| Take the amount from the member's accounts later | The member can spend it in the next block. Its other money is no deposit, and a paid-out key would put it at risk for ever. |

**Test.** `TestEvidenceAfterTheLastApprovalStopsThePayout` is an expected failure.
