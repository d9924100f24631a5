# State root

[100 million accounts](hundred-million-accounts.md) has since replaced the copy-on-write pages, and divided the sections.

## Problem

Every header commits to its parent's state, so that a node can trust a snapshot. With 10 million accounts and 80,000
touched per block, that must cost little per transfer. Nothing needs a proof of one balance: receipts prove outcomes.

## Options

| Option | Cost per transfer at 40,000 transfers per block |
| --- | --- |
| Merkle tree over balances (not built) | Estimated 11 node hashes, or 630 ns at the measured 57 ns each, for uniform accounts, before cache misses |
| Rehash every changed 4 KiB page (not built) | Nearly all 19,532 pages change: estimated 1,400 ns at the measured 2.9 µs per page |
| Hash a sixteenth of the pages per block, and commit to the last 16 blocks' differences | Measured with skewed accounts: 120 ns with `crypto/sha256`, and 73 ns with 16 lanes |

The third is sound because a stripe's old hash and the differences since then determine its current contents. Its
costs: a snapshot carries 16 blocks of differences, and there is no balance proof.

## Snapshots

Pages are copy-on-write and ID digests are immutable per block, so taking a snapshot copies neither. With 10 million
accounts at 12,000 transfers/s, on one core of a heavily loaded machine (`-bench 'New|Snapshot' -cpu 1 -benchtime 5x`):

| Step | Time |
| --- | --- |
| `New` | 166 ms |
| `Snapshot`, which does the flush and the root that the next `Begin` would do | At most 21 ms |
| The later `Begin` that copies most pages | At most 52 ms, against 18 ms in a run without snapshots |
| `Restore` of the 149 MB snapshot | 578 ms |

The page copy is the remaining spike. It happens at the start of a block, not between seal and finality.
