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

## What remains

**The goal of 2 s is missed.** The elapsed time equals the node's CPU time, because a node gives bulk reads a quarter of its cores, here one. That limit protects payments and
was not raised.
