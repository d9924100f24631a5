# A dishonest node misstated balances, rewards and details, and omitted entries

**Found by** a documented limit.

**How it showed.** A proxy changed 111.11 to 999.99, and `balance` printed it with exit code 0. A statement passed without an entry if its balances were adjusted.

**Cause.** [Only transfers were proven](false-entries.md). That entry's claim that the state root has no proof of one balance was wrong.

**Fix.** No format or rule changes. With a genesis, the Go client verifies these by default:

| Claim | Proof |
| --- | --- |
| A balance of the last 18 blocks | The manifest, the registry, the account's page and stripe, and the 16 delta sections give 17 heights. The latest block itself gives the last. |
| The latest balance | The same. If the node answers with an older one, the proven one replaces it. In version 4, a node without a proof fails. |
| A statement | Both balances, where in reach. The headers on both sides of each bound must fit the period. The proof is fetched at the start, so a long download keeps it. |
| An older balance | None. It is marked unproven, and must lead to a proven one through the later entries, unless there are over 1,024, or they are pruned after a day. |
| A reward | The block's results |
| Details | The transfer's batch, and the hashes of the others. Output that shows details also proves their absence. |
| `watch` | Every 64 blocks, the sum of its entries must match the proven balance. |

A node of commit 3c61a0d has neither new endpoint. Its balances are marked unproven while the block has version 3 or lower, and rewards and details come from whole blocks.
The client imports `internal/ledger` in one file, because a second decoder of the state would have to follow every change.

**What remained, and why.** [Entry counts](entry-counts.md) and [the root of the details](details-root.md) have since closed most of it.

- *Old balances.* An old root commits to an old manifest, which nodes do not keep. They could log manifests and rewind a sixteenth of all accounts per request, but a node that has synced from a
  snapshot, or has run an earlier release, has no such log. A dishonest node would claim the same, and the answer would again be "unproven". The only other proof is every later block: 55 GB per day at 4,000 transfers/s.
- *Entries that cancel out.* The state has only net amounts, and no header commits to an account's entries. So two histories with and without such a pair differ only inside blocks, and the client would need all of the period's.
  A count of entries per account in the state would show it. That doubles the pages, and still needs an old manifest for the opening. It was not built.
- A `watch` from a cursor has no proven balance until it reaches the tip, for the first reason.
- A payer that puts one transfer into one block twice, with different details, lets a node show either. No header commits to a batch's number of items,
  so only the whole block tells them apart. Both are the payer's own statement.
- `GetBalances`, the explorer and plain HTTP stay the node's claim. The explorer's code comes from that node.

**Cost.** One node with 100 ms slots and 20 blocks of 8,000 transfers, on 3 shared cores; milliseconds of three alternating runs:

| Command | Before | After |
| --- | --- | --- |
| `balance` | 137, 60, 47 | 81, 110, 41 |
| `balance --height 3`, of a busy account | 37, 34, 34 | 65, 54, 110 |
| `statement`, 20 entries | 72, 125, 132 | 74, 116, 92 |
| The same with `--json` | 84, 65, 88 | 152, 143, 164 |
| `statement` of 9 rewards | 33, 44, 51 | 77, 98, 112 |
| `statement --csv`, 160,000 entries | 1,610, 2,336, 1,978 | 2,073, 2,456, 2,112 |

An independent test measured the proof of absent details at 4,000 transfers/s over a link of 2 Mbit/s: `watch --json` printed 682 of 4,593 entries in 50 s, and all of them without `--json`.
That cost stays, because a node could otherwise remove remittance data unnoticed. Receipts that commit to the details would end it.

By calculation, a proof has up to 3 MB of deltas at 4,000 transfers/s, and the node keeps 36 more bytes per 512 accounts. For details it reads the whole block, because its store has no batch hashes.
A node that has started exactly at a snapshot proves balances only after its next block.

**Tests.** `TestFalseBalanceIsRefused`, `TestStatementWithAnOmittedEntryFails`, `TestFalseRewardIsRefused`, `TestFalseDetailsAreRefused`, `TestWatchWithAnOmittedEntryFails`,
`TestResumedWatchDetectsALaterOmission`, `TestBalanceProofRefusesEveryChangedByte`. `false_balances_test.go` has an expected failure for each of five variants of the first four points.
