# A node that synced from halted peers served disputed blocks unmarked

**Found by** an independent test of the operator's tools, in one of three runs. With halted peers of one branch only, it showed in both of two runs.

**How it showed.** A node that started after all others had halted answered `settled` without `disputed`, to 159 and 252 requests, and then halted.

**Cause.** A node verifies a fork against its own history, so it first syncs a branch. It served each block as soon as it had it.

**Fix.** Once a connected peer says that it has halted, the API answers `not_ready` for every block that the node finalizes afterwards. That ends when the
node halts, when a quorum votes, or when a block's time is later than the claim. Halting on a peer's report before the sync was rejected: the node would lack
the blocks for `genesis export`.

**Cost.** A peer that lies about a halt can make a node withhold newly synced blocks while it sees no voting quorum, until the network's next block.

**What cannot be fixed.** A node that has heard from no halted peer and of no other branch has the same inputs as one in a network without a fork. It serves the blocks
that it has. Blocks that it had before the claim also stay readable until it verifies the fork, or one peer could deny all receipts during an outage.

**Tests.** `TestResponsesAboveASuspectedForkAreRefused`, `TestForkIsSuspectedFromAHaltedPeerUntilAQuorumVotes`, `TestLaterBlockRefutesAClaimedHalt`,
`TestHaltedPeersAreNoPartOfAVotingQuorum`.
