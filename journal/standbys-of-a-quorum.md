# Standbys of a quorum forked the ledger in a partition

**Found by** a documented limit of [the rule for pairs](pairs-with-a-third.md).

**Symptom.** Primaries with 70% of the stake were cut off, and kept finalizing. Their standbys took over, and finalized other blocks.

**Cause.** The replies of all validators complete a query without current state. Standbys can supply those for the very keys whose primaries are a quorum.

**No rule gives both safety and takeover.** In one execution the primaries lose power at time `t`. In the other, a partition separates them from all other nodes at `t`. Those nodes receive the same
messages in both. The guarantee of a takeover demands a block in the first, and promise 1 forbids it in the second. A lease that primaries renew with their standbys would stop them when the standbys fail, against promise 5.

**Fix.** Safety has priority. If the known pairs are a quorum, a home that was last a standby's needs current state from over half of the stake, or `marrow confirm-latest`. `data/standby-role` keeps that across
a restart. Such an instance reports itself as slow, so validators prefer a primary that has only rebooted, which needs no confirmation.

**Cost.** One confirmation if pairs hold two thirds of the stake, twice the documented limit, and primaries with half of the stake stop for good. One small write per change of role.

**Tests.** `TestStandbysOfAQuorumTakeOverOnlyAfterAConfirmation` forked before the fix. `TestPairsThatAreAQuorumResumeAfterAReboot` covers the reboots.
