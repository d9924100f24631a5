# One proof for the entries of many blocks

## Problem

A verified statement of 37,000 entries that are scattered over many blocks took 9.6 s. The goal is 2 s for 40,000. Each entry had a receipt. For each, the node rebuilt
a subtree of 128 leaves, and for each block the client checked a finality proof. The node and the client each used 12 to 13 s of CPU time.

## Options

| Option | Result |
| --- | --- |
| A multiproof per block | Not enough by calculation. It keeps a finality proof and a request per block, and scattered entries share only the top of a tree. |
| Whole blocks | The client still does this where an account has a large share of a block. |
| **Items of many blocks, against the history root of one later block** | Chosen. One finality proof covers a page. Each block adds a header and a history path, and a path omits what it shares with the previous one. |
| **Stored subtrees of 32 leaves instead of 128** | Chosen. The node's CPU time fell from 6.0 to 4.3 s. Groups of earlier releases stay readable, because the number of roots gives the height. |
| **One open file per block, and one read of a group's tree** | Chosen from the profile. |

The later block may be at most an hour ahead of the client's clock. A false block that commits to false entries then soon conflicts with a real one, so its signers can be
penalized. A node or a protocol version without item proofs gets the former requests for receipts.

## Results

40,202 entries in a chain of 2,047 blocks. The node and the client shared four hyperthreads. Both clients ran alternately against one node, before the last row above.
The machine was busy: the node's scan of the entries took 0.93 s, and 0.33 s on the quiet machine.

| Client | Seconds | Node's CPU time | Client's CPU time |
| --- | --- | --- | --- |
| Receipts | 8.6, 9.2, 10.3 | 13 s | 12 s |
| Item proofs | 4.8, 4.7, 5.4 | 4.4 s | 1.6 s |

With the node's files evicted from the page cache, item proofs took 13.6 s. With the last row, on a still busier machine, they took 12.0 (the node's first request), 6.2 and 7.0 s,
and receipts 15.8, 15.2 and 13.6 s. That shows no separate gain of the last row.

The elapsed time equalled the node's CPU time, because a node gave bulk reads a quarter of its cores, here one.

## The second pass

That chain had 100 transfers per signature, so an account's entries clustered. With one signature each they do not, and a statement of 41,092 entries took the node 3.7 s instead of 2.3.
The profile of the clustered chain had two thirds of a request's time in the proofs, and no single large cause.

| Waste | Share of the requests' time | Change |
| --- | --- | --- |
| After a hit in a batch, the next read loaded 8 times as many items, wherever it was | Up to 25%, with the necessary items | A window grows only for a read that closely follows the previous one. The batch's directory stays loaded. |
| A subtree was hashed twice, and each was verified up to the header | 11% | One tree per subtree. It is compared with its stored root, and one path verifies a whole group. |
| Each batch of a scan opened the journal, and each block its index | 13% | Files stay open for up to 128 entries. They are closed before the client is waited for. |
| Leaves were hashed one at a time | 9% | 16 lanes |
| Each request read the same headers for its history paths | 8% | A cache of 512 leaves |

These were not timed one by one. The next rows are three alternating runs, with the node and the client on four reserved cores of a busy Xeon. "Warm" has two requests per run, the first soon after the node's start.

| `build-chain --transfers 16376000 --members 640 --accounts 10000000 --transfers-per-transaction 1` | Warm, s | Node's CPU time, s | Cold, s |
| --- | --- | --- | --- |
| Before | 3.9 to 4.7 | 3.7 to 3.8 | 6.6 to 10.3 |
| With the changes above, and the prefetch | 2.4 to 2.8 | 2.2 to 2.4 | 3.6 to 4.8 |
| Also half of the cores at a low transfer rate | 1.55, 1.59, 1.64, 1.67, 1.99, 2.11 | 2.2 to 2.4 | 2.6 to 3.2 |

The remaining profile is flat. Subtrees of 8 leaves would save an estimated 15% for 3 more bytes per transfer and a new format, and were not built. So the last step was the limit itself.
A quarter of the cores protects payments at peak load, and left three of four idle otherwise. Below 2,500 transfers/s per core, bulk reads now get half, as they always did on two cores.

With that, `bench-api --rate 8000 --transfers-per-request 20 --readers 48` on four cores had a p99 of 2.20, 2.28 and 4.59 s, against 2.21, 2.30 and 2.96 s. In the third pair the node
used less CPU time and served fewer reads, for an unknown reason. The readers had only two cores, so this does not show the worst case.

A scan times the first of up to 256 queued batches. If that has waited for the disk, it asks the kernel to load the others, and their blocks' parts of the index.
That alone took a cold statement from 5.1, 5.5 and 7.7 s to 4.0, 4.2 and 4.3 s. On the clustered chain it gained nothing visible, probably because the disk's readahead of 8 MiB loaded its small blocks anyway.

## What remains

- A cold statement misses 2 s. Its entries are in most batches of those blocks, which have 1.5 GB.
- On two cores, or above that rate, a statement gets one core, with which it took 2.4 to 3.1 s.
- Reads pause from each seal until finality, which a slow disk prolongs.
