# Proofs that skip eras

## Problem

Every stake change added 3 KB and 5 to 8 ms to each later receipt, evidence record and sync: 10.8 MB and 17 s at 3,650 eras. A
checkpoint removed that cost, but refused every older receipt. Whatever replaces the chain of era proofs must keep promise 2.

## Options

The sizes of the options that were not built are estimates for 640 validators.

| Option | Verdict |
| --- | --- |
| Accept a later certificate if a third of the trusted stake signed it | A forgery then needs only a third of the stake, and may share no signer with the real block. |
| The same with two thirds | Two proofs from different sets overlap in a third minus the drift between those sets. |
| Let consensus also require a quorum of an older reference set | Finality would need more than two thirds of the current stake, against promise 5. |
| Put the hash of every era's last block into the checkpoint | 1.2 MB at 36,500 eras, and no help from genesis. |
| **Two thirds plus the turnover in between** | Chosen. The signers are a quorum of every skipped set, so claim 3 applies unchanged. |

A certificate has a bare quorum, so the margin comes from the late votes that the next block records anyway. With no late votes,
the prover falls back to one step per era.

Turnover is the sum of total variation distances, in billionths. An absolute sum of stake changes was the first design. It can
overflow, and needs a special case for eras from before the field existed. In relative units such an era simply counts as 1.

New signers' keys come with proofs of possession, 300 bytes each in JSON. The alternative was one step per new validator, about 2 KB.

The history tree is RFC 6962 from `golang.org/x/mod/sumdb/tlog`. `transparency-dev/merkle` has a frontier type, which would have
saved 15 lines, but its newest tagged version here is 0.0.2. The frontier is in the ledger's state, so snapshots carry and authenticate it. Nodes
cache the levels from 4 up, 4.5 bytes per block against 72 for all levels, and read at most 30 headers per path.

## Wrong guesses

- **"The verifier can trust the turnover in a signed header."** A forger understates it. The verifier now measures the distance to
  each new set, and an understated value conflicts with the first real block that exceeds it.
- **"A history path is as good as a certificate."** A quorum can sign a block far in the future that commits to a false present block.
  It conflicts with no real block for years, and a validator that synced by snapshot cannot promise more than the order of headers.
  A path in every step does not help. Verifiers now refuse a committing block that is a day ahead of their clock.
- **"Ordered heights, slots and eras are enough."** A checkpoint does not show where its era began, so its quorum could sign a block of
  that era at any old height, which conflicts with no block that the same set signed. Headers now have `anchor_height`.
- **"Every era changes the set."** An upgrade does not, and its step had no way to say that it proves a set.

`TestEveryAcceptedForgeryConvictsAThirdOfTheStake` draws 600 forged headers, and builds a report for each one that verifies.

## Measurements

`marrow-lab build-chain` with 640 validators and 95% participation. The 24 largest, with 80% of the stake, ran as processes on a shared
32-core machine with a load average of 30 to 110. The others were absent.

| Case | Result |
| --- | --- |
| 10,000 changes of 1%, receipt for genesis | 12 to 14 KB |
| 36,500 eras with a full turnover, receipt for genesis | 336 KB in 12 steps; 0.8 to 1.2 s on one core |
| The same for a current checkpoint | 3.0 KB, or 4.6 KB from era 1 |
| `transfer --receipt` there, over a new chain, first version | +0.6, +0.8, +1.2 s |
| The same, with the steps verified while the transfer waits for its block | +0.02, +0.03, +0.03 s, for a transfer that waits 1.4 s |
| Empty node until `active` | 3.9 to 6.0 s in nine runs |

Decoding a certificate's keys on all cores gave no measurable gain there (30 to 39 ms against 31 ms for a whole verification), so it was dropped at first.

## The whole command

The in-process benchmark hid most of the cost of `marrow verify`. With 640 equal validators who all sign, on the same shared machine (medians of 15
alternating runs from a checkpoint, and of 3 from genesis):

| Receipt | Cores | Before | Keys on all cores, proofs of possession in batches of 8 | Also the changes below |
| --- | --- | --- | --- | --- |
| 4 KB, from a checkpoint | 32, 2, 1 | 100, 85, 89 ms | 65, 73, 81 ms | 49, 52, 79 ms |
| 338 KB, full turnover, from genesis | 32, 2, 1 | 293, 576, 1,023 ms | 244, 483, 838 ms | 218, 396, 722 ms |

The last column postpones the first garbage collection, decodes the checkpoint beside the genesis, and finds the genesis's missing fields with the faster
JSON decoder. These were not timed separately. A wrong guess: the workbook library's 10 ms of initialization were 2 ms and the first collection.

The 338 KB stay. 219 KB are each new validator's key and proof of possession, once. Without indentation the file has 299 KB, which is not worth an unreadable receipt.

## With all 640 validators running

Commit 744ec39 on 20 eight-core VMs in one site, without load, and a client on its own VM. Processor speed varies between such VMs. The aged chain has the default
stakes, 36,500 eras and a full turnover. Every node started with a copy of node 0's data. The new chain ran afterwards on the same VMs.

| Receipt | Size | `marrow verify` on 8, 2, 1 cores (medians of 15 from a checkpoint, 3 from genesis) |
| --- | --- | --- |
| Latest, from a checkpoint | 3.2 KB | 52, 52, 79 ms |
| Era 1, from a checkpoint | 4.6 KB | 50, 52, 73 ms |
| New chain, from a checkpoint | 2.7 KB | 51, 54, 80 ms |
| Latest, from genesis | 362 KB | 325, 552, 889 ms |

The whole command narrowly misses 50 ms, whatever the chain's age.

`marrow transfer` ran on 2 cores, twice at each of ten offsets in the slot. Each cell has the new chain, then the aged one.

| Flags | Mean, s | At an offset of 1.7 s |
| --- | --- | --- |
| None | 1.29, 1.28 | 0.39, 0.39 |
| `--receipt --checkpoint` | 1.30, 1.30 | 0.40, 0.41 |
| `--receipt` | 1.30, 1.36 | 0.39, 0.69 |
| `--receipt`, no saved checkpoint | 1.20, 1.34 | 0.41, 0.61 |

At 1.7 s the wait for the block is shorter than the verification from genesis, and `--receipt` exceeds the target of 0.2 s more. At the other offsets the
aged chain took at most 0.08 s longer, except where one transfer at 1.9 s made the new chain's current block, which explains the 1.20.

Three nodes whose data was deleted, and which kept their checkpoints, were `active` after 5.9, 5.7 and 5.8 s. Their backfill was not timed.

## Repeated on one machine

Commit 9558f41, with all 640 validators on 30 cores of a Zen 5 machine, and the client on the other two. The chains ran one after another, not alternately. A simulator
sweep at idle priority used the remaining CPU time during most of the runs. Each node had hard links to node 0's sealed files. The vote index is 51 MB and is appended to, so the copies
were on a tmpfs. The 24 largest validators are no longer a shortcut: the default stakes give them 16%, and a first start needs replies from more than half of the validators.

| `marrow transfer`, s | Chain | Offset 0.5 s | 1.0 s | 1.4 s | 1.7 s |
| --- | --- | --- | --- | --- | --- |
| No flags | New | 1.67, 1.71, 1.68 | 1.19, 1.18, 1.24 | 0.78, 0.81, 0.87 | 0.53, 0.48, 0.54 |
| | Aged | 1.82, 1.76, 1.82 | 1.47, 1.21, 1.25 | 1.06, 0.87, 0.85 | 0.61, 0.52, 0.52 |
| `--receipt --checkpoint` | New | 1.70, 1.73, 1.70 | 1.25, 1.22, 1.21 | 0.78, 0.83, 0.87 | 0.50, 0.52, 0.56 |
| | Aged | 1.85, 1.79, 1.85 | 1.38, 1.21, 1.25 | 1.05, 0.81, 0.82 | 0.59, 0.55, 0.54 |
| `--receipt` | New | 1.74, 1.72, 1.72 | 1.20, 1.20, 1.22 | 0.83, 0.81, 0.85 | 0.53, 0.51, 0.52 |
| | Aged | 2.07, 1.83, 1.81 | 1.43, 1.32, 1.34 | 0.94, 0.82, 0.86 | 0.55, 0.67, 0.53 |

The aged chain's first pass is the slowest, and five of its twelve runs are over 0.2 s above the new chain's mean. Its nodes had started 90 s earlier, and probably were still checking their history. Blocks took 0.2 s
here, which hides the verification from genesis at 1.7 s. So this run does not refute the miss above.

`marrow verify --checkpoint` took 32 to 39 ms on all three chains (medians of 15), also on one core. Whether the machine or the code explains the difference from 79 ms was not tested.
After 10,000 changes, a receipt for the genesis had 12,677 bytes, or 14,177 from era 1. Empty nodes were `active` after 6.2, 5.8 and 5.9 s. An earlier series at about 0ea56ad, whose files were lost, gave 4.1 to 7.4 s.

One cost still grows with the eras. The first two transfers on the aged chain timed out after 15 s each, although their block times were within a slot or two of their submission. The prover's anchors are only in memory, so each
node reads all era proofs after a start. `ProveSet` from genesis took 1.44, 1.30 and 1.29 s on a new prover, and 0.19 ms on the next call. 640 nodes on 30 cores need 28 s for that, which fits the delay; no profile
confirmed it. The anchors were not persisted: a validator with its own core pays 36 µs per era once, in the background.
