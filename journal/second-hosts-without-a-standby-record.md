# Second hosts without a standby record forked the ledger

**Found by** an independent test of the core, after [the fix for standbys of a quorum](standbys-of-a-quorum.md).

**Symptom.** Registered second hosts that had followed the chain took over without a confirmation, while their primaries, a quorum, finalized behind a partition.

**Cause.** Only a standby that saw over half of the stake `active` wrote `data/standby-role`. The second host of a key with 70% never became a standby, and one without a link to its primary with 55% saw only 45%.

**Fix.** The first now [becomes a standby](both-hosts-of-a-quorum-key-became-active.md). A standby also writes the record at any block that was proposed after the process started or stopped voting.
So does a process in its first query whose key has over a third of the stake, since another instance must have signed that block.

**Still open.** An unregistered second host of a key with two thirds that has no link to its primary is no standby, so no node counts the pair. `TestUnregisteredUnlinkedHostOfAQuorumKeyDoesNotFork` is an expected failure.

**Cost.** These hosts now need `marrow confirm-latest` for a takeover, like other standbys of a quorum. Block time decides which blocks are new, so its lag delays the record by as much.

**Test.** All three cases of `TestSecondHostsOfAQuorumThatFollowTheChainWaitInAPartition` fail without the fix.
