# The ledger decides whether a payment is a repeat

This replaces the choices of [payment-identity.md](payment-identity.md), and of the entries about leases, exports and markers.

## Problem

The ledger refused only an equal ID. So `pay` compared each payment with the member's history, and wrote a lease to make that search safe against other runs. Five known issues listed what it still paid twice,
confirmed or refused, and each fix had added a rule. The lease and the waits for a current block also cost slots.

## Decision

A payment has an ID and at most two secondary IDs, which follow from its content, and the ledger enforces all of them. `pay` looks them up only to report. A stale answer can at worst make it sign a transfer that the ledger rejects.

| Command, 2 s slots, four validators, 12 alternating runs | 5a69bec9: median, maximum | Now |
| --- | --- | --- |
| `transfer` with a random ID, for comparison | 1.07 s, 1.85 s | 1.18 s, 2.13 s |
| `transfer --id` | 2.84 s, 3.69 s | 1.10 s, 2.09 s |
| `return` | 3.07 s, 4.06 s | 1.01 s, 1.69 s |
| `pay` of one row with an integer ID | 5.47 s, 5.94 s | 0.53 s, 2.10 s |
| `pay` of one pacs.008 payment | 7.01 s, 7.90 s | 1.12 s, 1.82 s |

The removals were not timed one by one. Each row of 5a69bec9 adds one wait of about a slot: the lease, a current block before the search, and a block that proves the keys of the readers.
100,000 rows took 2.39, 2.59, 2.13 and 1.63 s for a member with ten million entries, and in turn 2.42, 2.44, 1.58 and 2.18 s for new members. A pacs.008 of 100,000 payments took 6.9 s, and its repeat 3.9 s.
The change removes about 6,300 lines of product code, and adds 2,500, including moved ones.

## Choices that the first design left open, or that a counterexample changed

| Question | Options | Choice |
| --- | --- | --- |
| Which message made a payment? | Its `MsgId` is in the details, but only the owner key reads those, and no receipt covers them. | A hash of `MsgId` and `CreDtTm` ends the memo. Every key and `tx submit` see it, and a node refuses the other message even in a race. |
| A conflict in a table | Pay the other rows, as in a message. Counterexample: a row is inserted above row 1 and the IDs are numbered again. ID 1 conflicts, and ID 2 pays the old row again. | A table with a conflict sends nothing. |
| A conflict of the very message that paid | `RJCT`. Counterexample: a changed directory, or an editor's normalization of a text, would reject a paid payment, and its sender would issue it again. | `PDNG`, if the amount and the message's hash are equal. |
| No `EndToEndId` and no `InstrId` | Without a content digest, a new `UETR` pays twice. With one over accounts, amount and day alone, two rents of one tenant collide. | The remittance text is the reference. Without a requested date, the day is that of creation. |
| Content digest of a pain.001 with a `UETR` | Omitting it saves an item, but its pacs.008 with a new `UETR` would be paid again. | Every payment of a message has one. |
| Equal payments in one message | A counter in the digest would pay both, but would depend on their order. Sending both would use up the second's ID. | The later one is a duplicate, and is not sent, so `--confirm-new` can still pay it. |
| What `--confirm-new` omits | All digests. The payment's next export could then be paid again. | Only the digests that are used. `tx sign` cannot know those, and omits both. |
| A repeat of a pruned or inherited payment | `RJCT`, on a node's unproven word. | `PDNG`. One node's answer then suffices, so a successor no longer needs a majority of `--node`. |
| The readers' keys | A block later than the clock costs a slot. A key can change while a payment is in flight anyway. | A block of the last two slots, unless it has changed a key. A dishonest node can hide a change for three slots. |
| The successor's marker of a rejected return | Deleting it would make `return` stop at an inherited ID. | It stays. It is exact, and no search. |

One race was found on paper: a concurrent run of the same message can settle between the lookup of the ID and that of the secondary IDs. The payment then looked like a duplicate of itself.

## Earlier releases

The design refused a message that was created before the upgrade. A later export of such a payment, with a new `UETR` and no `EndToEndId`, would have passed. So a payment that is dated before the upgrade is refused too,
unless its `EndToEndId` is unused. A tester found that a pacs.008 without a date still passed, because the content digest falls back to the day of creation and this check did not. Both now use the same day.
A transfer of version 4 confirms a message only if it is not older than that message.

The last case was an export with a new `UETR` and a later date that keeps only its `TxId`. Version 5 finds that by the transaction digest, which version 4 never stored.

| Option | Verdict |
| --- | --- |
| Refuse every such message for 27 days | Stops all interbank payments without an `EndToEndId`, also of members that never paid one. |
| Find the `TxId`'s hash in old memos | Unsafe. The fixtures show that 3c61a0d hashed the `UETR` there, that 469af79 has no tag, and that a memo does not name its release. |
| Index old memos on the node | A storage format for a need of 27 days. |
| Read the member's statement of those days once per file, and refuse on an equal payee and amount under any UETR | Chosen. The set is closed, so it needs no lease. Beyond 100,000 entries, or without the statement, it becomes the first option. |

The programs of all four releases paid the files in `internal/cli/testdata/releases`. Each home was then upgraded, and this release paid nothing again. Their transfers are the fixtures of CI.
On four validators that were upgraded one by one, the 5a69bec9 command paid tables and messages until the activation. This one paid tables throughout, and messages afterwards.

## Tests and scripts that now get another answer

| Test or script | Before | Now | Why |
| --- | --- | --- | --- |
| `csv-then-pacs008-paid-twice`, `TestRowIsNotPaidAgainFromItsPacs008` | Refused | **Both are paid**, and the script exits with 1 | An interbank `EndToEndId` is not unique, so next month's rent must be able to reuse it. A lookup of it would be a guess that no ledger enforces. |
| Exports that change every reference, or the `UETR`, the `TxId` and the date: `TestNewExportWithOtherReferences…`, `TestNewExportThatKeepsTheInstructionID…` | Refused | A new payment | They equal a daily standing order. |
| `TestNewExportWithAnotherFormOfAnAccountPaysNothingAgain`: a new `UETR`, and a creditor account that is omitted, padded with zeros, or changed from a number to an IBAN | Refused | A new payment | Both digests cover the account, and only case and spaces are normalized. Without the account, a hub that numbers its `TxId`s from 1 each day would have equal amounts to other customers rejected. The payee's ledger account would make the identity depend on the directory. |
| `TestRepaySkipsATransferThatWasRepeatedUnderANewID`, and the other comparisons of `genesis repay` by payee and amount | `paid_under_other_id` | Repaid | A new ID is a new payment. The search also refused the next rent. Secondary IDs cover exports, also concurrent ones. |
| `padded-id-paid-twice`, `known-k7-mixed-normalization`, `known-k8-id-rewritten-as-date`, `cut-off-node-skips-alias-check` | The first form settled | Their set-up fails, with exit code 2 | They pass `--text-ids`, or need an unstable ID to settle. `TestUnstableIDIsLookedUpButNeverSigned`, `TestNoReleasedFileIsPaidAgain` and `TestLookupThatPrecedesTheUpgradePaysNothing` replace them. |
| `TestFileSavedBySpreadsheetPaysNothingAgain` | Row `123` was refused after `transfer --id 000123` | Paid, on a network that began in version 5 | No table can have signed `000123`. |
| `TestPayrollInThreeFormatsPaysEachRowOnce`, `TestRowIsTheSameAsAMessagePayment…` | A row and a pain.001 confirmed each other | Refused, and not paid again | Only the message that made a payment is confirmed. |
| `TestVersion2Network…`, `TestVersion3Network…`, `TestMessagePaidByCommit…` | Confirmed, some with `--id-element` | `PDNG` and exit code 1, with the earlier transfer's ID and height | The tags of 469af79 and 3c61a0d cannot exclude a similar payment. |
| `TestStandingOrdersArePaid`, with three payments of one day that have no reference or text; `TestPaymentsWithOneEndToEndIDSettleOnceInAnyOrder`, with equal content | All paid | Duplicates, until `--confirm-new` | They equal a second export. |
| A message with a repeated or used ID | Nothing was sent | The other payments settle | Each has its own status. |
| `TestRepayConcurrentWithPayPaysNothingAgain`, signed offline | `tx submit` refused | It settles, once | The payment has one ID on every network. |
| `TestMemosStayText` | `pay` signed the ID `+1` | `transfer` signs it | It is unstable. |

The tests of leases, in-flight lists, searches, gaps, spellings and markers were deleted with their code. `TestChangedFilesPayEachPaymentOnce` replaces the property tests. It passed 480 seeds, and fails without
either digest, the hash of the message, or the check of stable IDs. It emulates pruning and a successor by their answers to lookups, and the tests in `cmd/marrow` use real successors.
