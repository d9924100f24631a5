# Reading pruned history through the archive nodes

**Problem.** With pruning by default, old receipts and statements must still work through any node, while a minority of the archive nodes is lost or lies.

| Option | Result |
| --- | --- |
| Redirect the client | It would need tokens and certificates of other members' APIs. Not built. |
| Fetch whole blocks, and index them on demand | Almost no new code. But a client proves each entry by a receipt, and a block has 1.2 MB at 4,000 transfers/s: 48 GB for 40,000 scattered entries. Kept only for raw blocks, rejections and the proofs of details. |
| Read the archive nodes' index files remotely | Only an object store has files that are equal on all nodes, and a lookup takes several dependent round trips. Not built. |
| Queries | Chosen. A reply that a header proves comes from any one node: an item with its Merkle path, results, a block. A list, whose completeness nothing proves, needs a majority that names its SHA-256: entries, balance changes, a member's IDs. |

The queries use the message kind of the exchange between archives, because a block request has exactly 8 bytes and a query more.

**Measured** with six validators on three shared cores over loopback, in single runs, on 63 pruned blocks at 4,000 transfers/s:

| Statement | Archive node | Pruned node |
| --- | --- | --- |
| 31,882 entries of another member, as CSV from the API | 0.07 s | 0.25 s |
| The same, verified by `marrow statement` | 0.66 s | 2.4 s |
| 26,007 entries of the own member, as CSV | 0.11 s | 0.07 s |
| The same, verified | 0.77 s | 3.0 s |

The rows were identical. Verification is the larger part, because receipts come from the archive nodes even for the own member.

**Mistakes.** The first version computed balances only backward from a later anchor, and the model test found the forward case. Its summary omitted a field
that was added in the same hour, so a test now counts the fields of both types that a reply encodes.

**Cost of a member's list.** An erased node reads no block for its member's IDs, but each archive node scans the sender column of every block for them. That is linear in
the chain's age, and is repeated for each erased member. It runs on one lane, for at most a third of its time, and the archive nodes check the member's IDs meanwhile.
An index of IDs by member would remove the scan, and cost each archive node another 16 bytes per transfer.
