# A restarted archive node could delete a group before it knew its pending attestations

**Found by** a tester who read the [earlier fix](withdrawal-ties-and-pending-attestations.md). Nine minutes of disks that filled in random order, with restarts, did not show it on real processes.

**Cause.** The pruning task starts with the index, and the replica declares all heights pending only some milliseconds later. In between, a full node with a withdrawal
in its ledger could delete a group that its previous process had just attested again.

**Fix.** All heights count as pending until the replica has said otherwise.

**Test.** `TestGroupIsNotDeletedWhileAnAttestationOfItIsPending` restarts the node.
