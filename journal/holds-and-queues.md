# Holds and queues

[ledger-holds.md](../docs/ledger-holds.md) has the rules. This entry has the reasons, and the measurements of `internal/ledger`. They exclude signatures, on a Xeon
whose plain transfer takes about 0.6 µs on four cores and 1.7 µs on one.

## Problem

A transfer settled before the payee's bank could refuse it, and a payment without funds was rejected although funds arrived a second later.
Holds and queued payments both have a first outcome in one block and a final one later. A million may be open, and a plain transfer must then cost at most 10% more.

## Items

The first design had one resolution kind with its own layout. Instead **every new kind has the layout of a transfer**, followed by up to 9 bytes of terms. An accept is a transfer
of nothing whose memo is the payment's ID. That wastes 16 bytes, but the parser, compression, packed batches, receipts and the client's `Pay` keep one code path, and recalls came free.

| Choice | Rejected | Why |
| --- | --- | --- |
| An absolute deadline | A duration | An instant payment's time counts from its acceptance at the payer's bank. With a duration, a transaction that waits a minute in a mempool starts its 7 s late. |
| Terms are in the leaf, but not in the item's identity | Terms in the identity | `transfer --hold 7s`, run twice with one ID, has two deadlines. That must be a repeat, not `id_conflict`. |
| A return's reason is in its memo | A kind for returns | Entries, statements and proofs carry a memo already, and the derived ID ignores the reason. |
| Derived IDs have an attempt number | One ID per action | An accept that overtakes its hold gets `unknown_payment`, and would have used up the only ID. |
| Secondary IDs of open payments have their own codes | Reusing `secondary_id_used` | Its receipt says `settled`, so a hold would have passed as a payment. |
| The maximum duration is checked against the expiry | An outcome | The signer gets an error and keeps its ID. |

## State

The design had a second paged store, because the first seemed to have no free indexes. It has 0.8 billion between the last balance and the first entry count, which suffices for
4 million records and for the reserved amounts of every account under the default `max_opened_accounts`. So there are **two more arrays in the one store**. The manifest, the overlay and increments
are unchanged, and a state without open payments has the same root, snapshot and proofs as before.

- The balance array has the available part, so a plain transfer reads nothing new. The total there would cost each debit one more cache miss.
- A record has 12 values. The ID and the memo, up to 700 bytes, stay in the item, to which the record's leaf commits. The registry was no option: it is copied on each edit, and is in every proof.
- The 12 deltas of a record are consecutive, with one entry in the overlay's hash table.
- The indexes are copy-on-write B-trees (`tidwall/btree`) of entries without pointers, so the collector skips them. A restore rebuilds them, so **no outcome may depend on them beyond what the records
  determine**. The design kept a list of credited accounts and a gridlock cursor in the state. Neither is needed: the list may be any superset of the accounts that can pay, because a candidate that cannot
  uses no turn and no part of the bound, and the turns follow from the height. The property tests restore at random heights to check that.

## A block's work

An accept first credited the payee at once. Its entry follows those of all items, so a payee that spent the amount in the same block had a negative balance in its statement. The credit now waits for the end of the items.

Gridlock resolution runs in every block. Skipping it while nothing changes would need a flag in the state, because a restored node must decide the same. The design's bound of 65,536 payments assumed 0.1 µs each,
which is the solver alone. Finding and reading them takes 1 µs on cold caches, so the bound is 8,192. Project Ubin's 5,000 payments fit, and give the published result also in blocks of 700.

The design had no limit on the new items per block. A block of a million holds would take 5 s, and a million later outcomes are 100 MB of results. Over the limit a transaction is skipped, like an operation.
Ending the batch instead would have delayed other members' plain transfers. In the simulator, a burst of three times the limit drains in three blocks, and a transfer behind it settles in the first.
Two members at their limit fill a block, and can delay the others' holds and accepts.

Queued amounts are not backed by funds, and the solver's 128-bit sums hid what follows from that. Two payments of nearly 2^64 between a member's own accounts settled as a group, which overflowed its
statement and failed every later audit. The record check found it. A prefix now ends at an amount of which 8,192 and the supply would not fit in 64 bits.

### Deadlines during a halt

The design said that a payment's time can end without a block. That is true of block time only. A block with an accept can be justified before the deadline, and become final long after it on every clock.
The simulator shows this (`TestOnlyAFinalBlockDecidesAHoldWhoseDeadlinePassesInAHalt`). So a client may never conclude a timeout from its clock, and needs the receipt.

The other claim holds: nothing settles in a block after its deadline, even while the bound on timeouts leaves it open. That takes three checks, in the accept, the release and the gridlock step, each with a mutant.

## Measurements

`BenchmarkTransfersBesideOpenPayments` executes the same blocks of 200,000 transfers among 10 million accounts on two ledgers in turn, one with 500,000 holds and 500,000 queued payments.
The table has the ratio of their times, for skewed and uniform traffic. The first three rows are single runs on four cores, whose noise is about 0.03.

| Finding the credited queues | Payments among 640 accounts | 64,000 | 10 million |
| --- | --- | --- | --- |
| A scan of the block's deltas through a bitmap, then the B-tree and the record | 1.02, 1.05 | 1.15, 1.11 | 1.20, 1.27 |
| An array of each queue's first amount, prefetched; gridlock reads its queues in one scan | 1.09, 1.09 | 1.09, 1.10 | 1.09, 1.14 |
| The same array, read while a batch is prepared, so no scan of the deltas | 1.07, 1.04 | 1.09, 1.03 | 1.07, 1.07 |
| The same on one core, lowest and highest of three runs | 1.02 to 1.09, 1.02 to 1.09 | 1.03 to 1.13, 1.01 to 1.05 | 1.05 to 1.16, 1.05 to 1.09 |
| The same with the collector outside the timing, as the benchmark is now | 1.04 to 1.07, 0.98 to 1.06 | 1.03 to 1.09, 1.03 to 1.06 | 1.07 to 1.13, 1.09 to 1.10 |

So the goal holds up to 64,000 paying accounts. With about 490,000 queues and skewed traffic, two of three runs miss it. A profile of that case gives the new code 5%.

The wrong guess was that a scan of the deltas is free. They are 10 MB, and no longer in the cache at the end of a block. What remains is one cache miss per payee, and the gridlock step.
That is a fixed 3 to 8 ms per block, so the ratio is higher for smaller blocks. A collection of the heap takes 129 ms with a million open payments, and 3 ms without.

Without open payments, `BenchmarkExecute` compares with commit 08817e49, in ns per transfer on one core. The last two rows ran both at once, and swapped their cores in each of four rounds.

| Version | Skewed: before, now | Uniform: before, now |
| --- | --- | --- |
| A table for a page's array, and growth in `editPage`, which then was not inlined | 1,565 to 1,681, 1,581 to 1,738 | 1,740 to 1,927, 1,853 to 1,920 |
| Comparisons with constants, and growth outside it | 1,565 to 1,625, 1,582 to 1,655 | 1,695 to 1,788, 1,737 to 1,842 |
| Sorting classifies each delta once, and a directory is built by binary search | 1,482 to 1,619, 1,527 to 1,638 | 1,803 to 1,874, 1,751 to 1,895 |

The means of the last row differ by +1.6% and -1.7%.

| Other benchmarks, single runs on four cores | Without other open payments | Beside a million |
| --- | --- | --- |
| A block with 20,000 holds and 20,000 accepts | 189 ms | 341 ms |
| A block at the bounds: 32,768 timeouts in `Begin`, and 16,384 releases in `Finish` | 132 and 65 ms | 236 and 132 ms |
| Restoring a snapshot of 10 million accounts | 75 ms, 41 MB | 956 ms, 137 MB |
| Live memory of that state | 128 MB | 474 MB |

On one core these times are up to twice as long, and the restore takes 2.2 s. A two-phase payment costs 9 µs, not the design's 0.5 µs, which counted only its deltas. About 40% of that is in the four B-trees. At 10,000 per second it is a tenth of one core, so it was left.

## A successor network

The design returned the reserved amounts and kept every ID used. That loses a hold that is open in the exported block and accepted in a discarded one: the payee has a receipt, and the repayment's ID is refused.
The export now treats an open payment as a transfer in the block of its later outcome, so all rules for conflicts apply unchanged, and it leaves such an ID out of the inherited ones.

A gridlock group is repaid one transfer at a time, which can need funds that the group did not. Repaying it as queued payments would need none, but one that timed out would have used up its ID for good.

## Tests

A reference with one list of payments, searched for every question, predicts each outcome and later outcome in order, also with bounds of 2. The solver agrees with an exhaustive search.
632 seeds of the simulator's random faults, with holds and queues, had no violation.
