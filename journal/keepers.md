# Keepers attest old IDs

## Problem

In version 4 every validator looked each new ID up in all of history. That cost about 3 µs per transfer on a young chain, and more with each index run. By the merge policy, a
small validator fell behind on day 9 at 4,000 transfers/s. An erased validator approved no payment until it had copied every ID: with 40% of the stake erased, payments stopped for 184 s on a
chain of six minutes. The guarantee had to stay: an ID settles once, whatever a leader or another member's node does.

## The rule

Only the payer loses from a second payment. So it may trust its own node, and otherwise a majority of the archive nodes. `docs/keepers.md` has the result. Four decisions made it small.

**The attestation names one of the block's last 64 ancestors.** The first design compared a signed height with `forgottenHeight`. That needs a block hash too, or an attestation from one
branch of a fork counts on the other. A validator that has started from a snapshot has no old hashes, and `FilterBatch` must give every validator the same result.

| Option | Why not |
| --- | --- |
| Height only | It can be replayed on another branch. |
| Look the hash up in the block store | An erased validator lacks it, and derives another block. With 40% erased, no view with that batch succeeds. |
| Derive a prefix root from the history frontier | The frontier loses each prefix once a power of two passes. |
| The hash of the newest block of IDs in the window | It is not cumulative, so a leader can make it equal on two branches. |
| A running hash of the forgotten IDs | It works, but changes the manifest that clients parse, and `forgottenHeight` can be arbitrarily old on an idle chain. |
| **The last 64 hashes in the state** | 2 kB are hashed per block. Chosen. |

The list also replaces the comparison with `forgottenHeight`. Execution keeps an ID for at least 128 blocks, so every block that accepts an attestation for height h remembers the IDs above h - 65.
A halt changes nothing, since both limits count blocks. At the activation the list starts with the parent's hash, so no earlier attestation can exist.

**A keeper covers history only through h - 65.** Its index may then lag, and a transaction that shares an ID with a recent one still gets its attestation, and the outcome `duplicate`.
A keeper that refused every used ID would have stalled those.

**The requester names the block,** four below its tip. If the keeper chose it, a lying keeper could name an unknown later block, which the requester cannot refute, and every block would skip the bundle.
Most bundles of a batch then share one hash, which is sent once.

**Attestations are not stored or served with candidates.** The design expected that, because a block that is fetched whole has no batches. It would also have needed the digests of skipped transactions.
But a node fetches a block only with a permit or a certificate, so a quorum has already approved it, and a justified block that is proposed again is not checked again either. What remains is one guard:
a validator never approves as new a block that it has not built from batches.

## Attacks on paper

| Attack | Answer |
| --- | --- |
| Replay on another network, branch or height | The genesis hash and the block hash are signed. A block below a fork is valid on both branches, and so is what it attests. |
| A request pairs a recent hash with a low height, to shorten the search | The keeper looks the hash up at that height. |
| An erased archive node has only its own member's IDs, and its signature joins a majority | The scope is signed. |
| A keeper has a gap, or is restored | The search returns its own coverage, so no gap can open between two calls. |
| A predecessor has used the ID | It counts as used at height 0. |
| A removed observer, a slashed validator or a replaced key | Keys are resolved in the block's own state. An exited validator stays in the mesh for a while, but its member can no longer replace its key, so it does not count. |
| One bad attestation voids a batch | Only transactions without a keeper are skipped. Version 4 took the lowest checked height of a batch. |
| A wrong transaction count shifts the next sender's bundle | Counts must divide a batch exactly, and the disseminator verifies each bundle alone. |
| A disseminator republishes a batch without attestations | Found while writing `FilterBatch`: batches were consumed by the hash of their transactions, so validators would have dropped the original. Such a batch now has another hash. |
| Invalid or useless attestations cost CPU time | They join the batch equation, count in every window by their size, and an invalid one blocks its sender. |
| A keeper returns an invalid signature, so that the ingress node gets blocked | The ingress node verifies it first. |
| A member without a keeper fills the pool or the window | Late bundles leave the window, failed ones are divided by member, and 128 KiB end its admission. |
| One peer's large requests occupy an archive node | It has eight lanes, and each process groups its peers differently. Many peers together can still slow it. |

Other options that were rejected:

- **Sign the bundle's bytes.** It saves one SHA-256 per ID, but a request to a keeper would be ten times larger.
- **Name the keeper by index.** Signatures could then not be verified without the state, and a replaced key would make a correct disseminator look like a forger. The key is sent, and compression replaces it by an index: 70 bytes instead of 100.
- **Let the ingress check stand for the local attestation.** It saves one lookup on one node, but that check may rest on peers' answers. With its own search, the keeper is safe even if ingress is wrong.
- **Require no attestation until execution has forgotten an ID.** Short benchmarks and nearly all tests would never see one, which is how the cost of version 4 stayed hidden.
- **New message kinds for attested batches.** Tests that drop `KindBatch` would have silently stopped dropping anything. A flag in the signed header keeps the kinds.

## Signatures and bytes

The simulator ran 64 validators at 400 transfers/s, which is the 6.25 per node of 640 at 4,000/s, on three sites with 80 ms and 0.5% loss. One seed each; it is deterministic.
Members submit to their own nodes. In the last column a site is cut off, and its members use other nodes.

| Collection before forwarding | Attestations per transfer | Batch traffic, MB | p99, s | Site cut off: attestations, p99 |
| --- | --- | --- | --- | --- |
| Without keepers | 0 | 73 | 2.21 | 0, 2.20 s |
| 1/8 slot, as before | 0.42 | 101 | 2.21 | 0.92, 2.47 s |
| 1/4 slot | 0.28 | 88 | 2.21 | 0.71, 2.46 s |
| 1/2 slot | 0.18 | 80 | 2.21 | 0.53, 2.80 s |
| Half of the time until the last message | 0.30 | 93 | 2.21 | 0.72, 2.43 s |
| **The same, counted to the next slot after the last message** | 0.26 | 88 | 2.21 | 0.63, 2.45 s |
| Two thirds of that time | 0.21 | 85 | 2.21 | 0.52, 2.56 s |

The design's estimate of 28% was too low for the existing timing. Longer fixed delays move bytes to just before the seal, and leave no time for a retry. The chosen rule applies only below half a bundle,
so a large file is forwarded as early as before. If every transfer goes to a random node, the first row's p99 becomes 2.30 s with 1/8 slot: one round trip to the keeper. These runs omit the ingress lookup, which adds another.

## CPU time and latency

Seven validators and the load shared four cores, with 500 ms slots, on a machine with a load average of 60 to 140. Both programs were one commit, patched to forget IDs after 12 blocks,
with keepers or with the check of version 4. They ran alternately for 25 or 30 s.

| Load | Check of version 4: µs per transfer; p99, ms | Keepers |
| --- | --- | --- |
| 4,000/s, own nodes | 31.1, 33.6, 38.4; 560, 574, 590 | 39.6, 32.6, 35.3; 610, 624, 589 |
| 30,000/s in transactions of 50, own nodes | 7.1, 5.3, 5.8; 638, 600, 616 | 5.5, 5.8, 5.5; 620, 600, 628 |
| 4,000/s from 640 members, nearly all without a node | 32.7, 32.4, 31.0; 587, 583, 593 | 34.3, 34.1, 32.5; 606, 586, 583 |

I had expected a gain of about 2 µs. These runs show none: the first two rows differ by less than their noise, and the third costs 5% more. Their index has under a million IDs, all in
memory, which is the best case for version 4. Keepers remove the growth, not the cost of the first minute. `BenchmarkAttestations` isolates what each validator pays instead: 0.2 to 0.5 µs per transfer.

## Erasing 40% of the stake

Both runs had 4,000 transfers/s, links of 25 Mbit/s and 1.6 million earlier transfers. They ran at the same time on four cores.

| Erased | Gap |
| --- | --- |
| Two of four validators, so no archive majority remains | Payments stopped for 13.4 s, and 11.7 s in an earlier run, where version 4 took 184 s. The two erased members waited about 95 s for their IDs. |
| Three of seven, two of them archive nodes | 15.4 s for each of the seven members, which equals the gap in finality. All 2 million transfers got their receipts, and none of the 1% of old IDs was paid again. |

So the gap is the time in which the erased nodes get the state and rejoin. A first run of the second case showed 13.9 s, but failed the lab's check: it shared its cores with simulator seeds, missed 40 slots, and
its load generator left 96,520 transfers unsent.

## What the tests found

- Four of 160 random seeds failed at first. In each, a member's own node and the archive majority were Byzantine, down or withdrawn, while a quorum of the stake ran. The contract promises nothing there, so the simulator excuses exactly that.
- One of them, and a test with a replaced validator set, showed a real defect: once the default archive nodes had withdrawn, the treasury could never transact again. A default list now follows the validator set.
- With two validators, both are needed for a majority. One regression script admitted a member while the second was cut off, and needs a third validator now.
- In one seed, a payer's Byzantine node denied an outcome to an erased node that could not reach the archive majority. That is within the member's trust. It is why a lookup asks the archive nodes first: a payee should not depend on the payer's node.

## What stays of version 4

The files named `version4_ids.go`. Deleting the notices of missing IDs looked possible, since payments stop either way. But without them views with payments fail, and IDs of pruned blocks are copied
once per finalized block, so a delay would become a halt in which no validator can signal version 5. The lookups on a batch's arrival stay too: without them one node could fail every view.
