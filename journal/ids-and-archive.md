# IDs that outlive their blocks, and the archive

## Problem

Pruning dropped a block's IDs with it, and the node then called its index complete. It reported such an ID as new, to its clients and to
peers. A repeated file paid 1,596 of 2,000 rows again. Yet a validator's disk cannot keep 76 GB a day.

## Who may say that an ID is new

| Option | Result |
| --- | --- |
| A pruned node refuses all IDs | Safe, but a pruned node could never take a payment. |
| Keep only the own member's IDs | Without an archive, a member whose node is lost could never pay again. |
| Keep all IDs unless an archive has them (chosen) | 21 bytes per transfer. A hit in a pruned block cannot be compared with the item, so it counts as a use. With a private 64-bit hash, one new ID in 1.6 million is refused by one node in year 30. |

An absence has no proof, and a node with an erased disk asked two random peers. It now needs the same answer from a third of the stake,
so one of them is honest. Trusting no peer would be simpler, but a new node would refuse payments for as long as its backfill takes.

That was not enough. Nobody copied the IDs, so in 2 random runs new and erased disks replaced all that had them, and every node refused
every payment for good. ID runs have private hashes and cannot be compared. A node without an archive therefore also keeps each pruned
block's digests, 17 more bytes per ID, and others copy a page of them once a third of the stake names its hash.

The simulator's runs are shorter than execution's 5.5 minutes of memory, so they would never show a second payment. They check the step
before it: ingress must not pass an ID with an outcome to the mempool. One scripted run is long enough for the payment itself.

Pruning in random runs found two defects in backfill. If no peer had the highest body of a gap, the whole gap was skipped: lower bodies that
a peer had were never fetched, and neither were the headers that an interrupted pass had left. The convergence check had to change too. It
demanded bodies that every host had pruned, and now excuses exactly those.

## The archive's index

Blocks can be verified against headers. No header commits to an index, though, and a store that omits a posting or an ID gives a wrong
statement or a second payment. The first three options were rejected by reasoning.

| Option | Why not |
| --- | --- |
| No index: scan verified blocks | One day's statement downloads 55 GB. |
| One index object per group | An opening balance takes 15,000 objects per year. |
| Each node uploads its own tables | 640 copies, with private hash seeds |
| Deterministic segments, merged over aligned ranges, under a Merkle root that each node computes itself (chosen) | A new node must read the whole archive once. |

A node verifies a group when it prunes it, not when the group is complete. A verification that is days old says nothing after the
operator has changed the bucket.

## Disk use

`go test ./internal/node -run TestArchivedFile -v -archive-windows 26 -archive-window-blocks 64 -archive-rows 2000`: two real nodes,
8,000 transfers/s in 250 ms slots, all paid by node 0's member. Sizes in MB:

| Windows pruned | Transfers | Journal | Index of node 1 | Index of node 0 | Headers and votes | Snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | 2,824,000 | 11.3 | 3.0 | 59.9 | 3.9 | 84.7 |
| 26 | 3,470,000 | 11.6 | 3.0 | 73.4 | 4.7 | 84.7 |

Snapshots grow for the first 5.5 minutes, with the remembered IDs. Headers, proofs and the vote index still grow by 2.7 kB per block,
or 117 MB a day with 2 s slots. Proofs of history and the slasher read them for all heights, so they were not moved to the archive.

With snapshot packs, at cff4e35, the same command gave the same growth. From window 21 to 26, the journal stayed at 11.4 to 11.9 MB and node 1's index at 3.0 MB, and snapshots with their packs went from 83.3 to 83.4 MB.
