# One pending payment stalled finality

**Found by** an independent test of the validators' ID check, which had caused it.

**How it showed.** Three of ten validators were down, and a fourth copied old IDs. With one pending transfer, finality paused for up to 28 slots.

**Cause.** A validator without the old IDs approves only empty blocks, and leaders did not know that. Each ordered the transfer, and its view timed out.

**Fix.** Such a validator sends a notice to all others in each view. If the reachable validators that have the IDs and voted in the last 4 blocks are
no quorum, a leader orders no batch, and nobody demands one of it. While any notice applies, a block after failed views and 2.5 slots without finality is
empty too. What a validator approves is unchanged. The same case now has a block in every slot.

**On the way.** With notices only to the leader, the others would refuse its empty block under load. Counting reachable validators alone left gaps of over
8 slots when three answered probes but signed nothing: every failed view raised the timeouts.

**Cost.** One message per view from each such validator to each other one. Payments still wait for the IDs. Validators that vote but withhold approvals
can still cause gaps of several slots meanwhile. Not measured with 640 validators.

**Tests.** `internal/testing/sim/missing_ids_test.go`.
