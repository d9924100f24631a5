# Receipts, events and lists of open payments

## Problem

[A hold](holds-and-queues.md) has its ID, memo and details in one block, and its end in another. Every reader assumed one block per payment. Three things were open:
how a node finds and completes the end, how a payer waits for 10,000 ends per second, and how a payee knows that its inbox lacks nothing.

The runs below have four validators and one load process on 8 or 10 exclusive cores of one host, with 2 s slots and a payee that accepts after 1 s.
They leave out wide-area delays. `BenchmarkTwoPhaseReads` in `client` measures node and client together on one crowded core, for blocks that are only in the store.

## Later outcomes in history

A later outcome is a leaf after the block's items, and its ID is a digest derived from the payment's. So ID runs, the lists that peers copy, the own member's IDs
and the keepers' lookups carry it without a rule of their own. A lookup searches the second digest only after it has found an open status, so a plain one costs the same.

| Choice | Alternative | Why |
| --- | --- | --- |
| The index copies later outcomes, in pages of 256 | Read them from the block store | The store has them in one record of 2 MB per block at this rate, and a receipt needs 32 of them. The copy costs about 100 bytes each. |
| Indexing never reads the first block | Store the ID and memo with the outcome | A node that has synced by snapshot lacks that block, and must still index. |
| A lookup builds the final receipt from the first one | Read the first item again | The first receipt may come from a peer. |
| An archive node proves a later outcome with the first transaction | Send the later record | The leaf does not cover the record's digest, so one archive node could have made a settled hold look open. |
| `results_hash` covers the later outcomes by their own hash | One hash, as first built | Each proof of details carries the results. They would have grown from 40 KB to 2 MB. |

An entry needs the details too, which no leaf proves. If the first block is pruned, the node uses the notice that it has kept for its own member. Otherwise it fetches the whole block
from an archive node. That is slow for another member's old statement with long queues, and was not measured.

## Waiting for the end

| Option | µs per payment | |
| --- | --- | --- |
| Look up each payment once it is known to have ended | 86 | Plus one poll per block before that |
| A long poll for many IDs | Not built | One queued payment holds its batch, or all 65,536 are sent again in each block. |
| The member's events | 186 | They read the first block, and have both sides of both phases. |
| **One stream per payer, with a multiproof per 256 outcomes** | 21 | The node reads no first block. The client has the first receipt, and matches it by its leaf. |

The stream may lose outcomes by design: it replays 16 blocks, and says where it starts. The client looks up only the payments that opened before that.
It keeps the outcomes of 8 blocks, because the end can be in the payment's own block and arrive before the first receipt.

No proof says that a payment is still open. So a node could withhold an end for ever. After the deadline, the client asks one other node every 3 slots, for at most 1,024 payments.
That bounds the polling during a halt, in which all are overdue.

With node 0 frozen for 10 s and then killed, all of 48,000 holds at 2,000/s got their final receipt, with p99 5.2 s and at most 6.1 s. That was one run, on crowded cores.

## An inbox without a gap

Entries and notices share one cursor, because every event has its own entry index. The state counts each member's notices and later outcomes beside its entries.
Each event is proven and none can repeat, so an omission lowers the sum for good.

The entry stream's audit needs a proof of the state at the cursor, which exists for 16 blocks. A hub that is down for a minute would have had an unproven range after each restart.
So the client appends the running sum to the cursor. The hub stores it anyway, and one proof then covers any absence.

| Rejected | Why |
| --- | --- |
| A sequence number in each leaf | The payer computes a first leaf from its own transaction, and would need more from the node. |
| A count per member in each block's results | It would show a gap before the next event is delivered, but needs a proof per block, and is stored in each. |
| Notices on the entry stream | A program that sums entries would take a reserved amount for a payment. |

A gap is thus detected within 64 blocks on a stream, and not prevented. The first version audited a resumed stream only at its first event, and then 64 blocks later.
A test that omitted an event waited in vain, and now the first progress event is audited too.

## The payee's latency

A payee must have its notice within 1 s of the block's time, or its accept misses the next block, which adds 2 s. All streams of a node work at the same moment.

| 10,000 holds/s | Notice after the block's time, p99 | From the send to the final receipt, p99 |
| --- | --- | --- |
| 4 members, events proven by whole blocks | 0.86, 0.79 s | 4.37, 4.35 s |
| 4 members, events proven by item proofs | 0.68, 0.72 s | 4.36, 4.43 s |
| 32 members, all events | 0.89, 0.83, 0.92 s | 6.01, 4.56, 6.50 s |
| 32 members, only incoming holds | 0.56, 0.56, 0.57 s | 4.45, 4.43, 4.45 s |

The first run had 4 members and met the target, which hid the problem. With 32, each stream picks a few items from every batch of two blocks. A payee needs a quarter of its events,
and none from the first block, so it got a stream of its own: 60 instead of 186 µs per payment.

Two smaller changes, each from one run:

- The node hashed all details of a block for each excerpt. It now keeps four trees. With 600 bytes of details at 5,000/s, a node's CPU time fell from 9.6 to 8.5 s.
- Reads in a batch grow eightfold, which suits neighbors. A member's first items are 32 apart, and reading each alone takes 8.5 instead of 11.5 µs.

## Statements after a gridlock cycle

| Option | Consequence |
| --- | --- |
| Ledger order, with a signed balance | A ledger without overdrafts shows one, and readers parse no sign. |
| A second index for debits | One entry has two cursors, so camt.053 and camt.054 disagree. |
| **Credits first** | Indexes do not ascend in a group. Only a member that queues payments has such debits. |

The node scans the group twice instead of buffering it, and resumes inside one from the start of its block. The client accepts two ascending sequences.
`grouped` is in no leaf, so it also checks that a debit cannot come once with the flag and once without.

The first version assumed that a balance plus a group's credits fits in 64 bits. An independent check queued 2^64 - 1 minor units in a cycle between two accounts of one member.
Both settled, the running balance wrapped, and `marrow audit` failed on that block for good. Gridlock resolution now leaves out amounts whose sum could overflow.
A budget per payee would have allowed larger amounts, but anyone could have used it up with payments that never settle.

## Cost for plain transfers

The commit before open payments against this one, alternately three times on two exclusive cores:

| Benchmark | Before | After |
| --- | --- | --- |
| `SubmitAndWait`, single transfers, CPU µs each | 19.5, 18.3, 19.8 | 19.1, 19.1, 18.3 |
| `Publish`, CPU ns per transfer | 436, 422, 446 | 425, 415, 418 |
| `Frame/compress`, ns | 389, 359, 411 | 337, 407, 368 |
| `PlainBatch/pack`, ns | 308, 309, 349 | 331, 340, 351 |
| `Reads/busiest_entries`, CPU µs | 348, 357, 352 | 386, 394, 392 |
| `Reads/member_balances`, CPU µs | 51, 55, 56 | 63, 69, 68 |

A page of entries costs a tenth more, and a list of balances a fifth. An entry has seven more fields to omit, and the list has the reserved amounts.
