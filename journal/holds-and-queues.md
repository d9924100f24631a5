# Holds and queues: a design

**Only the gridlock solver is built** (`internal/ledger/gridlock`), and nothing calls it yet. The costs below are estimates from [the paged state](hundred-million-accounts.md), unless they say otherwise.

## Problem

A transfer settles before the payee's bank can refuse it, and a payment without funds is rejected although funds arrive a second later.
A **hold** reserves the amount until the payee accepts or rejects it, or its time ends. A **queued** payment waits for funds. Both are **open payments**: they have a first outcome in one
block and a final one in a later block. A million may be open, and a plain transfer must cost what it costs today.

## Items

| Kind | Fields after those of a transfer | First outcome |
| --- | --- | --- |
| 5, hold | `duration_ms u32` | `reserved`, or any rejection of a transfer |
| 6, queued transfer | `duration_ms u32, priority u8` | `settled` or `queued`, or any rejection but `insufficient_funds` |
| 7, resolution | None of a transfer: `id text8, payer text8, payment_id text8, action u8, reason [4]` | `settled`, `unknown_payment` or `not_authorized` |
| 8, final outcome | Only in the outcome tree; no transaction has it | `settled`, `rejected`, `canceled` or `timed_out` |

A resolution accepts or rejects a hold of which the signer is the payee, or cancels its own queued payment. It has an ID of its own, so the window, keepers and history keep one digest per item.
The client derives that ID from the payment's and from the action. A second resolution finds no open payment, so nothing resolves twice.
An all-or-nothing transaction has neither kind 5 nor 6, because its later outcomes would be independent. Secondary IDs are used at `reserved` or `queued`. They are **not** released by a later
rejection, because no rule can remove an ID from history. A payer that wants to retry after a timeout needs a new UETR.

## State

A second paged store has its own 16 stripes and 16 delta sections in the manifest. The first one has no free indexes: balances can reach 2.4 billion, and counts take the last billion.
`balanceTable`, the overlay's deltas, section parts, packed pages, the snapshot's undo list and increments work on any two arrays of 64-bit values, so they are reused as they are.
What is tied to one store is `state.stripes` and `state.deltas`, which become a struct with two instances, and the length by which `stateproof` recognizes a manifest of version 1.

| Array | Content |
| --- | --- |
| Records | 16 values per slot: the ID's digest (2), the hash of the first leaf (4), height and index of that leaf, both balance indexes, amount, deadline, kind and priority, the paying key's fingerprint, and spare ones. A free slot is zero. |
| Reserved amounts | One value per account |

- The first store has the **available** balance. So a plain transfer reads nothing new, and a zero page costs neither memory nor hashing. The balance is the sum of both, and its proof has excerpts of both stores.
- A new record takes the lowest free slot, which follows from the content. A million records take 128 MB. Opening and closing one are 24 deltas, or about 0.5 µs.
- Three indexes are derived, and rebuilt by a restore: by digest, by deadline, and by payer in the order of priority and arrival. They are copy-on-write B-trees, so that each candidate block has its own in constant time.
- Each block asserts that the deltas of available balances, reserved amounts and deposits sum to zero, and that those of the reserved amounts equal the opened minus the closed holds.

| Rejected | Why |
| --- | --- |
| Records in the registry | It is copied on each edit, and is in every proof of a balance. |
| The whole transfer in the record | An ID and a memo take up to 700 bytes. The leaf's hash commits to both. |
| The total in the first store | Each debit would read the reserved amount: one more cache miss, 50 to 130 ns here. |
| One section per block of opening, like IDs | Closing would rewrite old sections, or need a bitmap per section, and one long hold would keep its whole block. |

## A block's work

The order is penalties, timeouts, transactions, releases, gridlock, proposals, payouts and rewards. No queued payment settles between two transactions, so no member can delay another's plain transfers.
A plain transfer ignores its account's queue. A queued one waits behind those of its account with at least its priority.

| Step | Bound per block | What remains |
| --- | --- | --- |
| Timeouts, by deadline | 65,536 | A payment after its deadline can no longer settle, whether or not it is closed. After a long halt, a million close in 16 blocks. |
| Releases: the heads of the queues whose accounts the block has credited | 65,536 | A list of such accounts in the state |
| Gridlock | 65,536 payments, and only if a queue or the balance of an account with a queue has changed | The next block starts at the next member. |

The credited accounts are found from the smaller of the block's deltas and the accounts with queues, so that step is free without queues.
Each bound is divided equally among the members that need it. A member has at most 65,536 open payments, and the network 4 million; beyond that the outcome is `limit_exceeded`.

The solver takes the start of each queue. Any such prefixes give a valid result, so the bound costs only liquidity. It removes the last payment of an account in deficit until there is none.
That ends at the one largest feasible choice, whatever the order, so every node gets the same. Sums need 128 bits, since queued amounts are not backed by the supply.
It agrees with an exhaustive search on 1,000 random cases, and gives Project Ubin's published result. It took 102 ns per payment on a crowded core, or 7 ms at the bound.

Payments that settle together have no order in which every balance stays positive. So their entries form one **group**, and an account's statement lists a group's credits first. Checkers apply a group at once.

## Receipts for later outcomes

`Results` gets a list of final outcomes, each with the digest, both accounts, the amount, the outcome, the reason, and the position and hash of the first leaf. So a block alone still determines its entries and its outcome tree.
Their leaves follow those of the items, and count in `outcome_count`.

A final receipt has the original item's fields and the path of the later leaf. The verifier recomputes the first leaf, with the outcome `reserved` or `queued`, and from its hash the later one.
One finality proof is enough, because only a record can cause such a leaf. History indexes it under a second digest that is derived from the ID's, and a lookup reads that one only after it has found `reserved` or `queued`.
A node needs the first block for the fields, so a duration must be below the minimum retention of a day.

A hold has no entry until it settles, so statements, entry counts and their proofs keep their meaning. The payee's stream gets an event of its own kind for it.

## Other rules

| Case | Rule |
| --- | --- |
| Key limits | The amount counts when the payment opens. It is returned if the payment fails within the same 25 hours and the key still has a limit. |
| Suspension | A suspended payer's queue is not released, and times out. Its holds can still be accepted, since that money was promised. |
| A successor network | The export returns reserved amounts, and lists the open payments as `timed_out`. Their IDs stay used. |
| Pruning | Nothing changes: the state has all that execution needs. |

Every reader of items changes with the new kinds: the parser, compression, packed batches, the mempool, history, ingress, receipts and the lab's checker. A ledger that accepted them earlier would stop those components, so they must land together.
