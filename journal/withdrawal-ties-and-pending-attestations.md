# Full archive nodes all withdrew one group, or deleted what a late attestation covered

**Found by** a tester of version 5 (`operator/three-full-archive-nodes-all-stop`), and by argument in [archive-nodes.md](archive-nodes.md). Three full nodes of five withdrew the
oldest group in one block. None could delete it, all three disks filled, and finality stopped. `archive nodes` still printed that three stores attest every block.

**Causes.** A node withdrew without regard to the others, and never attested again. It deleted a group once the ledger had its withdrawal, although an attestation that it had
signed earlier could be included later. The status checked only the newest archived height.

**Fix.** A node withdraws only what enough other stores attest. If that stops being true, it attests the group again after 32 blocks for each later node of the list that has withdrawn too,
so the last gives way first. The replica tracks its attestations until they are included or expire, and the node deletes no group that one of them has. The status checks from the first archived height.

**Not chosen.** Waiting out the lifetime of an attestation for each group is simpler, but deletes only one group a minute. A ledger rule against old attestations misses one that is signed after the withdrawal.

**Cost.** A full archive node deletes nothing in the first minute after a start, since it cannot know what its previous process has signed.

**Remains.** Sampling cannot tell storing from fetching on demand. That needs a different encoding for each node, and is in docs/limits.md.

**Tests.** `TestArchiveNodesWithFullDisksLeaveAMajorityOfCopies`, which had expected the deadlock, `TestGroupIsNotDeletedWhileAnAttestationOfItIsPending`, `TestAttestationIsPendingUntilItIsIncludedOrExpired`.
