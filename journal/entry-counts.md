# A dishonest node omitted entries whose sum is zero, and misstated old balances

**Found by** the expected failures of [the proofs of balances](false-balances.md).

**How it showed.** A statement lacked an invoice and its refund, and had both balances proven. A credit moved into an old opening balance. `watch --cursor` skipped entries.

**Cause.** The state had only net amounts.

**Fix.** In version 4, the state counts the debits and credits of each account and deposit. The counts are further values of the array of balances, so they share its deltas, stripes and snapshots.
The manifest is unchanged, as clients of 3c61a0d need. Distinct proven entries that make up the difference of two proven counts are all entries between them. Counts start at zero, so:

| Answer | Proven and complete if |
| --- | --- |
| A statement or `watch` from a genesis of version 4, or from one of the last 18 blocks | It ends in the last 18 blocks, or at most 1,024 entries before them |
| Any older balance of version 4, and a statement or `watch --cursor` from there | The accounts have at most 1,024 counted entries, and a node serves them within 10 s |

`watch --cursor` reads its cursor's block again, and notes a range that it cannot prove. `GetBalances` verifies one proof per 64 members.

**Designs that fail.** These were rejected by their counterexamples, and not built.

- *Counting only debits* halves the cost. On an upgraded network, the node then omits a later credit and a debit of version 3.
- *A hash chain per account* would need only the entries after the opening. But the node must supply the chain's old value, which one that has synced from a snapshot lacks. A dishonest node claims the same.
  With an invertible step that node could compute the value, but then every list of entries has one.
- *Old manifests on disk* fail by the same claim.

**What remains, and why.** An answer that is marked unproven can be false.

- A node can claim that it has pruned an account's first entries. An honest pruned node has the same proven count and balance, and the same later entries, if the omitted credit was really among the pruned ones.
  So the client can only mark both answers, refuse both, or read every block of the period: 55 GB per day at 4,000 transfers/s.
- An account with over 1,024 entries needs all of them. A statement without `--from` reads and proves them; every other read would take as long, about 37 s per million entries.
  A root of all counts in each header would end both cases, but needs its paths stored with each block, and a header that released clients cannot hash.
- Blocks of versions 1 to 3 have no counts, and never change.

Accounts beyond the balance index 2^30 - 65,536 have no count. That takes over 1,500 members that open accounts under five times the default `max_opened_accounts`.

**Cost.** `go test ./internal/ledger -bench Execute/rate=12000 -benchtime 40x`, with 10 million accounts and no signatures; three alternating runs on one core of a busy machine:

| Figure | Before | After |
| --- | --- | --- |
| Execution per transfer, µs | 1.82, 1.93, 1.92 | 2.87, 2.42, 2.92 |
| Longest start of a block, ms | 21, 29, 24 | 51, 71, 54 |
| Live heap, MB | 124 | 211 |

A proof has up to twice the deltas: 6 MB at 4,000 transfers/s, by calculation. A snapshot has 8 more bytes per account on pages with an entry.
The read of an old balance verifies up to 1,024 more entries, and waits up to 10 s for a hung archive.

The client no longer imports the ledger. `internal/format/stateproof` has the shared layout, and decodes the leading fields of the manifest and the registry. Every ledger fixture checks it against the blocks.

**Tests.** `TestStatementWithoutEntriesThatCancelOutFails`, `TestFalseOldOpeningBalanceIsRefused`, `TestFalseOldBalanceWithAnOmittedLaterEntryIsRefused` and `TestResumedWatchWithAnOmittedOldEntryFails` were expected failures.
New are `TestEntryCountsStartWithTheUpgrade`, `TestFalseBulkBalanceIsRefused` and `TestBalanceProofVerifiesInEachVersion`. `TestFalseOldBalanceWithoutCountedEntriesIsRefused` and
`TestVersion3StatementWithoutEntriesThatCancelOutFails` are expected failures. On four real nodes, no answer of 320 reads and one `watch` failed verification during 10 faults and 28 eras.
