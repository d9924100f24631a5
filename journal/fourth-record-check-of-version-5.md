# The fourth record check of version 5

The [third check](third-record-check-of-version-5.md) had no passing run with both an upgrade and pruning, and left out lying nodes, forks under load, pain.001, camt statements and the per-block bounds.
This one covers those, and the changes after c5230ec8 to admission, restarts, snapshots and the client. The checker is [`internal/testing/recordcheck`](../internal/testing/recordcheck/README.md).
Its author wrote none of the product, apart from the fixes of the finds below.

## Runs with everything

Nine nodes and four gateways upgraded from 5a69bec9 under load, with slots of 500 ms, for 20 minutes on eight exclusive threads. The disk was shared. Each run had all 29 kinds of faults, and pruned.
The load had old IDs, holds, queues, returns, recalls, withdrawals and five offenders. New are pain.001, camt statements, and keys that are limited to some accounts.

| Commit | Faults: nodes, gateways | Settled | Old IDs | Ended | Inbox | Longest gap | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 579ac592 | 231, 412 | 453,134 | 28,757 | 29,989 | 135,909 | 16.1 s | **Failed:** find 3, and two gaps of finality against 4 s |
| edffff16 | 231, 431 | 453,009 | 27,861 | 27,450 | 135,781 | 1.8 s | No violation |
| ef9dd7be, with the final product code | 219, 421 | 404,670 | 27,323 | 27,522 | 128,850 | 1.4 s | No violation |

Both gaps were in the first 45 s, before any node was upgraded, so only code of 5a69bec9 ran. Another network of 640 validators still used the machine, at a load of 609.
This time a separate process timed an fsync four times a second. Those took 0.3 to 1.2 s during exactly that period, and a block needs several in a row. The earlier checks lacked such a probe, so their gaps stay unexplained.

In the last run the deadline of a penalty never ran, so it timed none. Four offenders were penalized within two blocks. The second vote of the fifth fell into a halt, so no node confirmed it, but that key was penalized once too. The run before timed penalties at up to 1.2 s.

## Further runs, and full blocks

These ran on shared cores. Another check found that finality stalled after a nearly full block, because the leader executed another order of batches than it had sent.
No record check could have found that, since its blocks were never full. `-block-transfers` now enacts a low limit, and the stall then shows within 10 s.

| Commit | Run | Seconds | Faults: nodes | Settled | Result |
| --- | --- | --- | --- | --- | --- |
| b470e2d3 and the new load | A trial | 80 | | | No violation |
| edffff16 | Large transactions, with restarts and lost disks | 240 | 24 | 715,345 | No violation. The load was too low for increments. |
| 68d96b09 | Three archives, five persistent stores | 720 | 120 | 486,832 | No violation |
| 68d96b09 | Full blocks | 70 | 0 | 1,019 | **Failed:** that stall |
| With its fix, 65b45c6a | Full blocks | 240 | 36 | 34,146 | No violation |
| The same | Full blocks in an upgrade | 300 | 56 | 46,101 | No violation |

## Lying nodes

With `-lie-percent`, a proxy before each of a gateway's nodes forwards every request. It then changes a value, drops or repeats an element or an event, returns an earlier response, or invents a problem.
The existing checks judge the gateway's answers. All three nodes lied in 10 to 12% of their responses.

| Run | Seconds | Lies | Result |
| --- | --- | --- | --- |
| Before the fixes, without faults | 100 | 3,294 | Finds 2, 3 and 4. Two gateways exited at their start. |
| With the fixes of 3 and 4 | 240 | 10,437 | Find 2, which led to find 1 |
| ad499f59 | 420 | 22,120 | Five returns were delivered as plain payments, and two voided messages got `PDNG` instead of `RJCT`. |
| 5482c40c, with all faults | 420 | 46,961 | One inbox request got a false `pruned`, after all three nodes had lied to it. Its repeat succeeded. |

A node can always say that an ID is unknown, so the effects of the third run have no cheap fix. [Limits](../docs/limits.md#another-members-node) now has them.
Only with `-lie-percent` does the checker accept them, and the refusals that claim no outcome. It also lets no node lie while a gateway starts.

The commands ran 3,900 times against one such node: `transfer`, `return`, `pay`, `balance`, `statement` and `receipt`. None paid twice or printed a false value with exit code 0, and none that pays exited with 1.

## Finds

| | Find | How | Fate |
| --- | --- | --- | --- |
| 1 | A node's false `invalid_request` made a gateway answer `RJCT` to the repeat of a pacs.004 that had settled. A hub would then return the money again under a new name. | Reading, after find 2 | Fixed: only the gateway's own refusals are final. |
| 2 | A gateway passed a node's false `id_conflict` or `duplicate_payment` on as its answer to a new payment. | The record | Fixed: the client refuses those codes for a whole request, and asks the next node. |
| 3 | An interim camt statement ended at the node's latest block, even if that was after the requested end. A false `complete` thus extended it over blocks whose entries it lacked. An honest node caused up to 1 ms. | The record, with and without lies | Fixed |
| 4 | A lookup accepted any status that has no receipt, such as `SETTLED` or an empty one. | The record | Fixed |

Finds 1 and 2 have one cause: the gateway's refusals and a node's unproven problems had the same type and codes. `Problem.IsRemote` now tells them apart.
The first test of find 1 passed without the fix, because its proxy changed nothing. Each test was then run against the old code.

## Checks without a find

These were scripts on shared cores. Three ran again after an error of their own: a refused file, an aborted response, and a query that the first release lacks. The scripts are not in the repository. The fork, the homes and the README's command passed again on ef9dd7be.

| Subject | Check |
| --- | --- |
| Totals of queued amounts | The ledger's sums are bounded by the supply or a key's limit, the solver has 128 bits, and `pay` has big integers. The API, camt messages and the explorer have no total of amounts, so the third check's worry about 18 digits was wrong. Queued payments of 2^64 - 1 minor units, and a cycle of 4,000 of 2.25 * 10^15 each, gave right lists, totals, inboxes, statements and audits. |
| Timeouts per block | 196,608 holds expired during a halt. Six blocks ended 32,768 each, by deadline. 219 accepts in between failed. The 65,537th hold of a member got `limit_exceeded`. |
| Releases and groups per block | 70,300 queued payments got funds at once, and settled in order, with 16,384 releases per block. A member with 300 was served in the first. A cycle of 40,000 settled in groups of 8,192. A node was killed or erased in each of these cases, and agreed afterwards. |
| A fork under load | Two sites finalized 13 blocks each, while four gateways sent 8,723 payments and holds, some to both. All nodes halted 0.6 s after the partition ended, and no gateway then gave a disputed answer. Both branches exported the same successor. While `genesis repay` ran there, the hubs repeated all 3,607 settled requests. Each was paid once, except exactly the 60 that the other branch had contradicted. |
| Increments and stall snapshots | 17 restarts and erasures at 20,000 transfers/s, with 2 million accounts, some during a stall snapshot. There were 11 such snapshots, and 11 starts from increments. Histories and audits agreed. Recoveries took up to 11.8 s with slots of 1 s, so the lab's check of promise 5 failed. |
| Homes of earlier releases | c1218f3, 469af79, 3c61a0d and 5a69bec9 each wrote 300 blocks with 48,000 transfers and a running withdrawal. Two nodes were stopped, and two killed. With this release, all had the same block hashes, entries and outcomes, and reached version 5. Old receipts verified, the files paid nothing again, the withdrawal was paid, and the audits passed. |
| The README's first command | In a fresh clone, with its `curl` command and the explorer |

## The scripts of the known bugs

| Exit code | Scripts | Cause | Ported |
| --- | --- | --- | --- |
| 0 | 11 of 15 | | |
| 2 | An unused founder's home; a renewed certificate | Their launches need `confirm-intact`. | 0 |
| 2 | A restored machine forgets a fork | Second hosts no longer fork, so the port confirms one falsely. | 0 with a persistent digest store. 1 with tmpfs, which is the documented limit. |
| 1 | A restore of 90% | All nodes reboot, and nobody confirms: a [required wait](../docs/guarantees.md#required-waits). | 0: with one confirmation, the next block took 4.0 s of 16. |

After an erasure of 40% of the stake, payments stopped for 10.6 s of 16. That script and the restore of 90% ran only on earlier commits. The other 13 exited with 0 again on ef9dd7be, with these ports and a persistent store.

## Review of changed tests

| Change | Result |
| --- | --- |
| The retry budget allows one more attempt. | **Not as strict,** and not needed: the count is always 956, against the former 957. Restored. |
| The lab's bound on `outcome_count` | **Not as strict.** A block may again exceed the genesis limit only by its own later outcomes. |
| The stall allowance's test no longer uses the quota. | **Not as strict.** Its first form is back, and passes. With blocks three slots apart, the quota sees no overload, with or without the allowance. |
| The gateway's probe test waits for readiness. | As strict: a probe that needs a credential never succeeds. |
| A repeat in a group may get either refusal. | As strict, with the unit test that now kills both mutants. |
| Two more snapshot heights | As strict: the list is exact. |
| The record check accepts 409 `PDNG`. | Only with `earlier_release`, for a message from before the activation |
| The simulator's wait continues across Byzantine leaders' blocks; a late write into an emptied store may set a rollback marker; a client without keepers signs again. | Each exempts only its case. |
| The lab's client may refuse the other branch's proofs. | Only with `expect_fork`. The tester made this change, at another's request. |
| Further changes of set-up, renames and mutants | As strict |

## Not checked

- Lying nodes that also forge streams of holds to a payee in Go, or that collude with Byzantine validators.
- Forks with queues in gridlock, or with faults besides the partition.
- Separate machines, the loss of unsynced writes, wrong clocks, PostgreSQL, object stores and hardware keys.
