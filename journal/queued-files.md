# `pay --queue` lost rows and their order

**Found by** independent testers, in three cases.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `reports/queue-limit-rejects-rows`: 464 rows were rejected for good | `pay` counted only its own file's open rows. | The list of open payments has the member's count. | `TestRowsBeyondTheLimitOfOpenPaymentsKeepTheirIDs` |
| `reports/queue-order-outlasts-deadline`: 2,464 funded payments timed out, with `AB05` | The estimate ignored the size of details. Late rows were sent, and had no first status. | The client counts the transactions that it will send, and stops two slots before a deadline. A late queued payment gets `AB03`. | `TestOrderOfAQueuedMessageCountsItsDetails`, `TestRowsThatWouldArriveAfterTheirDeadlineKeepTheirIDs` |
| `clients/stale-balance-reorders-queue`: groups of rows were queued in any order | A lagging node's balance showed them as funded. | A file of over 1,024 rows first waits for a current block. | `TestStaleBalanceDoesNotDecideTheOrderOfAQueue` |

The third script expects that no row settles. While `pay` now waits for the lagging node, the account gets a validator's reward, so its set-up fails. A copy that pays from another account fails on 6412435f, and passes.

**Cost.** A large file with `--queue` or `--hold` takes one more slot. A small one waits only if the node's block is over two slots old.
