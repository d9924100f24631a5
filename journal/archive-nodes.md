# A few nodes keep the history, and the ledger says which

**Problem.** Every node kept every block by default, so 1 TB was full after 15 days at 4,000 transfers/s, on all nodes at once. `retention` could
delete the last copy, because no node knew what the others kept.

| Option | Result |
| --- | --- |
| Ask peers before pruning | Two nodes can each rely on the other. A claim that is not ordered cannot be withdrawn safely. |
| Attestations on the ledger | Chosen. All nodes see one order, and it costs five operations per 1,024 blocks. They are in the participation section, so they copy no registry. |

**Details that a simpler rule got wrong.**

| First idea | Counterexample | Rule |
| --- | --- | --- |
| An attestation is one height | Earlier releases could prune a block everywhere. No node could attest "through H" again, and pruning would stop for good. An erased node also backfills newest first. | It is a range. A node asks what is attested from its own first unpruned height. |
| An erased node skips the groups that are attested from height 1 | If fewer than three attest the oldest group, it backfills all history and fills its disk. | Skipping deletes nothing, so it is allowed through the highest height that was ever prunable. |
| A new list needs the present prunable height | The old nodes can retract or expire, which makes that height 0 after others have pruned. | The state keeps the hull of all ranges that were ever prunable. |
| The default list is fixed at genesis | When the founders leave, members without a node lose their keepers, and cannot even register one. Simulated turnover found it. A list of one would also stay one. | A default list follows the set, through the same waiting list as a proposal. That deleted a special rule for networks that had outgrown their list. |
| A node with its own archive may always prune into it | Five archive nodes with one bucket leave one copy. | A listed node also needs the quorum of stores. Other nodes prune into their archive as before. |
| A disk's store ID is a random file | A node that is set up from another's backup would count as the same store for ever. | The ID is hashed with the transport key. |
| The transport key says whether a node is an archive node | During a key replacement it runs with a key that is pending or unknown. It then pruned everything, and counted its own former attestation. Five at once lost blocks for good. A test of the runbook found it after the feature had landed. | Deleting needs proof: an unknown key deletes nothing, a pending successor has the duty already, and a disk that another key attests stays. |
| A full archive node only stops attesting | Its journal still fills the disk, and the validator stops. | It withdraws its oldest group, waits until the ledger shows that, and deletes it only if the others still are a quorum. |
| Attest from the first block on | Every young network, and every test, would have operations that nobody sent. | An empty range is attested only to retract, or for a waiting list. |

**What remains.** Three full archive nodes of five cannot all keep voting without losing data, so the third stops. An attestation that is in flight when its
node withdraws a group can cover that group for a few blocks. Sampling cannot tell a node that stores a block from one that fetches it on demand.

**Headers were not bounded at first.** Each node kept about 3 kB per block, and an erased one backfilled all headers. [Pruning them](pruned-headers.md) needed a second, blocking
view of the store for the API, and a surround check that does not need old links.
