# Statuses that stay true

A client acts on `expired` by signing again, and on `id_conflict` or a refusal by giving up. Each must be
true under races, failover, snapshot sync and pruning.

| Case | Rejected option | Decision |
| --- | --- | --- |
| Other content for a pending ID | Answer `id_conflict` at once. The first content may expire, or lose through another node, and the "conflicting" one then settles. | Forward both, and compare leaves with the outcome. |
| One ID in several transactions | Expire each transaction separately. The ID is then `expired` and settles later. | One table entry per ID, with the latest expiry. |
| Only some IDs of a transaction are known | Forward it. Execution may have forgotten the known IDs, and pays them again. | `partial_repeat`; `Client.Pay` signs the rest again. |
| A block arrives during admission | Register before forwarding, which needs a rollback after a refusal. | Register last, and repeat the history check if the table is ahead of it. |
| The table misses blocks | Keep expiring its entries. The outcome may be in a missed block. | Waiters get `pending` at once, and their repeat consults history. |
| A peer reports no outcome | Trust one peer. Absence has no proof. | Ask a third of the stake ([ids-and-archive.md](ids-and-archive.md)). |

Two errors were in the first version. A settled transaction in a pruned block was reported as `expired`; it is now `pruned`.
And a refusal by a lagging node ended the client's wait for a transaction that another node had accepted.

## Overload

After the mempool refuses a member, ingress refuses that member before signature checks until the next block.
The test had 4 validators, blocks limited to 4,000 signatures/s, and 12,000 transfers/s offered. Every block was full.

| Client | Receipts per second |
| --- | --- |
| One attempt, which waits 3 slots | 1,713 |
| Retries, when the early refusal also hit repeats of settled transfers | 2,916 |
| Retries, with a history lookup before the early refusal | 3,798 |

Each is a single run. The second started with the first's backlog, so the last step overstates that change's own gain.
The first is low because the mempools held 4 to 14 slots of transactions.
