# Commands for holds and queues

The commands assumed that an outcome is settled or finally rejected, and that rows settle in any order. Open payments break both.
All times are single runs on a devnet of four validators with 2 s slots, on cores that other work shared.

## The exit code of an open payment

| Option | Verdict |
| --- | --- |
| 0, since the hold was made | Not built. `marrow verify receipt.json && ship` would ship against a hold that later times out. |
| 1 | Not built. A script would pay again under a new ID. |
| 3, like an unknown outcome | Safe, but its remedy is to send again. A caller could not tell a hold from a node that is down. |
| A new code 4, and `--wait` for scripts that need 0 or 1 | Chosen. |

A review of every reader of a status found three more traps.

- A submission returns the first outcome, but gridlock resolution often settles a payment in that same block. So the commands look up each queued payment once more.
- The receipt of an ended payment has no `secondary_id`, although its lookup was by one. `pay` recognized an alias by that field, and would have called a row paid whose ID was another payment's UETR. It now compares the IDs.
- A program that books each line of `watch --json` would book a hold twice. So JSON has notices only on request.

## The order of a queued file

A queue settles by arrival, and the result of gridlock resolution depends on that order. But batches reach a leader by different trees, so only a transaction keeps its order.

| Option | Time | Order |
| --- | --- | --- |
| All transactions at once | 2.9 to 3.7 s for 65,536 rows | Any. It remains as `--unordered`. |
| Each transaction after the node has accepted the previous one | 1.8 to 2.0 s for 64 transactions of 1,024 plain transfers | Wrong in 1 of 8 runs, even on loopback without a fault. Nothing can repair it, since the IDs are used. |
| Each after the previous one is final | 20 s for 10,000 rows, so about 128 s at the limit | Exact. Chosen. |
| A signed predecessor in each transaction | Not built | Exact, but leaders and the mempool would have to hold back transactions. |

Two rules keep the cost from the common files. Accounts proceed in parallel, and the leading rows that the balance covers go at once: 100,000 funded rows take 3.8 s instead of about 196 s.
The same rows without `--queue` take 2.1 s, because a block has at most 65,536 such items of one member. `pay` refuses a file whose order would outlast its deadline, since the last rows would only use up their IDs.

A file of 100,000 unfunded rows exceeds a member's limit of open payments, and the ledger would reject 34,464 for good. `pay` withholds them instead. It knows only the open rows of its own file,
so beside other open payments an ordered run loses up to one transaction per account, and an unordered one the whole excess.

## Ending many payments

The worst gap was the other direction. A command per payment takes a slot, so canceling a full queue in sequence would take 36 hours, longer than any deadline.
With `--ids-file`, 65,536 cancellations take 5.8 s, and as many accepts 5.3 s. They have random IDs: a derived one needs a lookup of earlier attempts for each payment, and the ledger ends a payment only once anyway.

| Other command | Time |
| --- | --- |
| `transfer --hold`, `accept` or `return` of one payment | 1.9 to 2.0 s, like a plain transfer |
| `pay --hold` of 65,536 rows | 2.6 s |
| A second run of 100,000 rows, of which 65,536 are queued | 1.6 s |
| `queue` or `holds` of 65,536 payments, each proven | 2.5 to 2.6 s |
| `statement` of 65,536 settled holds, as CSV or camt.053 | 1.5 or 2.3 s |
