# The third record check of version 5

The subject is everything after 08817e49: holds, queues, gridlock, partial returns, events, the gateway, ISO 20022, decryption keys, PKCS#11, and changes to recovery and overload control.
The checker is [`internal/testing/recordcheck`](../internal/testing/recordcheck/README.md), whose author wrote none of the product.

## Promises

The five promises of the brief and the [ledger's guarantees](../docs/guarantees.md) are checked [as before](second-record-check-of-version-5.md). These are new:

| Promise | Source | Check |
| --- | --- | --- |
| A hold ends once: by its payee, or in the first block after its deadline, also after a halt. | [ledger-holds.md](../docs/ledger-holds.md#holds) | The replay predicts each outcome, and recomputes the outcome root. Two resolutions race with the payment and its deadline. |
| A queue settles by priority and arrival, as soon as funds suffice. Gridlock resolution settles the largest set. | [ledger-holds.md](../docs/ledger-holds.md#queues) | Each release must be a payable head, and none may be left. The checker has its own solver. |
| Nothing spends a reserved amount. Key limits count an open payment, and get back a failed one. | The same | Predicted outcomes, reserved amounts and remaining limits |
| A submission gets the first outcome, and a lookup the latest, also by a secondary ID and after pruning. | [api-holds.md](../docs/api-holds.md#statuses) | Each receipt's leaf is rebuilt from its fields. Some payments stay open for 11 minutes, against a retention of 30 s. |
| A `reserved` receipt is not a payment. | [holds-and-queues.md](../docs/holds-and-queues.md) | `marrow verify` exits with 0 only for `settled`. |
| Events, lists and statements are right at their height, and reconcile after a cycle. | [api-holds.md](../docs/api-holds.md#events) | Pages and resumed streams equal the replay. |
| A request to any gateway takes effect once, and its answer is the ledger's. | [gateway.md](../docs/gateway.md) | Each request is sent twice at once. A unique amount finds it in the chain, whatever its ID. `RJCT` must never settle. |
| Returns never exceed their payment. | The same | Four named returns race, each sent twice. Each must have settled exactly if its hub was told so. |
| An inbox has no gap and no repeat. | [gateway.md](../docs/gateway.md#the-inbox) | Each page comes from either gateway, and must equal the replay between its cursors. One reader starts at genesis. |
| Only payer and payee read details. No output has a PIN. | [keys.md](../docs/keys.md), [hardware-keys.md](../docs/hardware-keys.md) | Blocks and logs are searched for the customers' names. PINs were checked by hand, with about 25 commands and SoftHSM. |
| No member delays another. Old data opens, and old programs work or have an upgrade step. | The changelog | By hand, and by an upgrade from 5a69bec9 under load |

## Does the checker notice?

Its unit tests forge 19 further records, such as a hold that resolves twice, half of a cycle, a gap in an inbox and `RJCT` for a settled hold. Each is reported, and six right records are not.

A build with three seeded bugs ran for 90 s without faults:

| Bug | Reports |
| --- | --- |
| A settled hold or queued payment does not wake its payee's queue. | 12 missing releases |
| A return counts only the previous return. | 55 sums above the original |
| The inbox omits recalls. | 206 wrong pages |

## Runs

Nine nodes and four gateways ran with slots of 500 ms, under faults drawn from 29 kinds. Gateways were killed, stopped, paused and cut off meanwhile. Each run had halts that outlasted the holds.
Unless noted, they pruned, and shared 20 cores at a load of up to 260. "Ended" counts the later outcomes of open payments, and "Inbox" the checked events.

| Commit | Run | Seconds | Faults: nodes, gateways | Settled | Ended | Returns | Inbox | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Just before 8d3a448d | Version 5 | 420 | 80, 156 | 62,824 | 6,224 | 399 | 31,341 | No violation. The record showed find 5. |
| cf5ce7cc | An upgrade from 5a69bec9 | 1,200 | 176, 445 | 141,483 | 8,387 | 465 | 43,250 | **Failed:** find 7, and two gaps of finality of up to 5.6 s, against 4 s. No wrong answer. |
| 541a9a86 | Version 5 | 360 | 68, 157 | 79,766 | 6,286 | 342 | 34,726 | No violation |
| 47af5870 | Version 5 | 780 | 128, 281 | 140,344 | 12,612 | 930 | 48,494 | No violation |
| 33551dc7 | An upgrade from 5a69bec9 | 1,200 | 241, 435 | 166,555 | 10,389 | 452 | 41,114 | **Failed:** finds 8 and 9, and an error of the driver. No wrong answer. |
| 6f3562db | An upgrade from 5a69bec9, too short to prune | 600 | 114, 198 | 82,327 | 6,297 | 521 | 26,019 | No violation |
| 4896fc9b | Version 5, on eight exclusive cores | 355 | 70, 123 | 144,517 | 11,974 | 565 | 39,100 | No violation; the longest gap was 0.7 s |

The last two runs have the same product code. No single run had an upgrade, pruning and no violation.

The two gaps came at a load of 230, with 30% of the CPU time stolen by the host. The machine is the likely cause, but that is not proven.

That first upgrade also reported the `PDNG` with which a gateway refuses every message before version 5, as the manual says. The checker now accepts that refusal for a message that was created before the activation, and for no other.

The driver's error: a power cut of the nodes also killed the gateways, which stayed down until their own next kill. In the second upgrade, one member's inbox thus missed the last 13 blocks.
All runs up to that one had these further outages.

Two trial runs of a minute came first. In one, a named return was answered `rejected`, and its duplicate then settled. The authors had found that too, and fixed it before the gateway landed.
A third trial found its ports taken by another network, and sent it requests. The driver now probes its ports first.

300 new seeds of `TestRandomOpenPayments` passed, from 700000 on.

## Finds

| | Find | How | Fate |
| --- | --- | --- | --- |
| 1 | One member could stall another's inbox, so that everybody's instant payments to it timed out. Each recall took a lookup of its own: 2,000 took 6.7 s, against 0.1 s for payments. A recall costs nothing. | Reading, then a devnet | Fixed: lookups are shared. They now take 0.13 s. |
| 2 | A cycle of queued amounts near 2^64 settled. A statement then had a wrong running balance, and `marrow audit` failed for good on every node. One member could do that between its own accounts. | Bad input | Fixed: gridlock resolution omits amounts whose sum can overflow. |
| 3 | A JSON payment that reused an ID with the same amount for another customer was answered `settled`. Between two banks, the ledger accounts are always the same. | By hand | Fixed: it gets `id_conflict`. The record check now sends such requests. |
| 4 | A program of 5a69bec9 that verifies its incoming entries fails at the first queued payment, which any member can send it. | Reading | The changelog has the step. |
| 5 | A gateway whose node lagged by a block answered 404 to the accept of a hold that the other gateway had just delivered. A hub does not repeat that. | The record, 5 times in 7 minutes | Fixed: it first waits for a current block. It is now a violation. |
| 6 | The fix of find 3 put an unkeyed hash of the ID and the details into the public memo. A dictionary of names revealed the customer. | Reading the fix | Fixed: the tag is keyed. Under another key, the gateway compares the decrypted details. |
| 7 | After an upgrade, a gateway refused new pacs.008 messages without an `EndToEndId`, for up to 27 days. Its remedy named a flag that only `pay` has. | The record, 2,283 times | Fixed by `--confirm-new-messages`, which the record check now passes. |
| 8 | The new client could not read a balance or a statement from a node of 5a69bec9 with over about 4,096 accounts, although clients must upgrade first. It required the stripe of the reserved amounts, which that node omits. | The record, 17 times in 5 s of 1,200 | Fixed, with a test. |
| 9 | Beside a node of 5a69bec9, a reused ID got 404 instead of `id_conflict`. | The record, 64 times | Fixed, with a test. |

Find 8 was almost missed. In a small network that stripe is empty, and so verifies when it is absent. The driver's 480 accounts hid it, except for 5 s that are not explained: most likely opened accounts
then filled the stripe, and the gateways soon moved to upgraded nodes. A test of compatibility needs a state of a realistic size, and the real earlier program on the other side.

Find 6 came from the tester's own proposal for find 3. A fix needs the same test as the feature.

These had no find: 14 commands of 5a69bec9 against an upgraded node with 120,000 accounts; 934 inbox messages from hostile memos and details against their schemas; 70,000 holds of one member, of which 65,536 timed out at once; client certificates;
oversized, nested and malformed bodies; a gateway without the other's directory; `pay` and a gateway with one message; a token that is removed under a running gateway; an export with open holds and partial returns.

## Review

| Change | Result |
| --- | --- |
| Holds, queues and gridlock in the ledger | Find 2. A restore derives the set of release candidates, so a missed credit would fork the ledger. Each path that raises a balance or lowers a head marks its account. |
| Unfinalized blocks are served from the disk. | No rule of signing changes. |
| A higher claim is dismissed only after a slot without a proof. | No safety rests on it. In the simulator, 52 of 160 validators that state a false height delay a restart by 2 to 5 slots. Silent ones delay it by 1. |
| The lab's checker, the simulator's checks, mutants, scenarios and changed tests | Each is as strict as before, with one exception: the lab's bound on `outcome_count` is 2^18 higher, also for a run without holds. It still recomputes the roots. |
| `wan/instant-payments.toml` was changed to 100 accepts per signature. | **Not as strict.** It is back to its first form, and the easier one is a second file. |
| A signer repeats an unconfirmed swap. | Safe. Two copies of one record both know its watermarks, and each needs a fresh digest for a further signature. |
| Two tests of proofs and of the order in a group were replaced, and the test of snapshot heights expects one more. | Each is as strict. |
| Outlines for execution omit later outcomes. | The stored results are those of execution. Backfill still requires them. |

## Not checked

- The per-block bounds on timeouts, releases and gridlock resolution. The load stays below them.
- Lying nodes behind a gateway, forks, a running successor, and the loss of unsynced writes.
- The speed of an inbox whose decryption key is in a real hardware module, if each payment has its own content key.
- The loss of a token or a change of the decryption key under load, pain.001 and camt statements under faults.
- Speed, separate machines, and data of the three formats before 5a69bec9, which only the repository's own tests open.
- Totals of over 18 digits in a camt statement. By calculation, a few hundred of the largest cycles reach them, in the statements of their own members only.
