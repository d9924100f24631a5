# Loading and checking holds and queues

## Problem

The lab knew one outcome per ID, and only entries that move money. A hold has two outcomes in different blocks, a second actor, and rules that
depend on block time and on the order within a block. Existing scenarios had to keep their random streams, and each shard's history had to stay complete by itself.

## The load

| Question | Choice | Rejected |
| --- | --- | --- |
| How a payee learns of a hold | From its verified stream, as a bank does. Only its behavior comes from the seed. | The payer's receipt as a signal. It would skip the stream, and the failover of a payee whose node is cut off. |
| Payees in a shard | Only the shard's own payers, so one shard reads a member's stream. | Every shard reads every stream: the nodes' work would grow with the shards. |
| Accounts without funds | 32 accounts pay each other 5 to 80% of their initial balance. | Another genesis, which a running devnet would lack. |
| Cancel against release | Funds and a cancel up to a slot later, at a time that the seed fixes. | Both at once: releases follow a block's items, so the cancel would always win. |
| The figure | From the scheduled send to the final receipt, whatever its status. Timeouts have their own count. | Only settled holds, which would hide the slowest. |

A ratio of 0 draws no random number. A test pins the digest of 20,000 transfers of the earlier workload.

## The checker

A history now has every hold, queued payment, resolution and later outcome of a block, also those that move no money. The checker computes the expected outcome of each from
the available balance, the deadline and the queue, and compares it with the recorded one. That is stricter than invariants alone: it also fails a hold that is refused
although it has funds, a late timeout, and a cycle that stays queued. Its gridlock reference removes payments until no account is negative, and compares only the size of the group,
because the largest feasible group is unique.

The order of execution differs from that of the leaves. Timeouts execute before a block's items but have leaves after them. An accepted amount is debited at once, but the payee
can spend it only after all items.

The tests build a history from a script, and derive its receipts, roots and balances from that script. So each of 31 forged scripts is consistent except for the one rule that it breaks.
Another 14 tests change a receipt, an event or a balance. Four changes of the real ledger each failed a run of 6 s at 200 payments per second:

| Change | First violation |
| --- | --- |
| Deadlines pass 500 ms late | A payment has not timed out after its deadline. |
| Any member can accept | The payer's accept has code 0, expected 38. |
| A funded payment passes its queue | It has code 0, expected 33. |
| Gridlock is resolved in every second block | 0 payments settle, expected 27. |

`holds-and-queues.toml` found no bug in the ledger. One run had 5,160 holds that ended later, 447 payments in groups, and 1,335 resolutions that lost a race.
Its first form had invalid transactions too. Those are retried until the drain timeout once a partition has left them pending, which added 30 s and tested nothing new.

Not covered: key limits, recalls, the bounds on a block's work, and payments that were open before the run, whose queues the checker does not know.
