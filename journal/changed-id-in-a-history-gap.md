# A changed ID was paid again if its entry was pruned, and numeric IDs timed out

**Found by** two documented limits.

**How it showed.** On a pruning node or a successor network, `Jan-27` was paid after `2027-01`, and so was an export with a new `UETR`. While the archive failed, `1001` could not be paid.

**Cause.** The search ended at the first pruned entry as if the history began there. It had no substitute for unavailable entries.

**Fix.** Nodes keep every ID, so `pay` looks up the usual forms of each ID when the search has a gap. It refuses an ID with a question mark or a rounded time, whose originals are too many.
It refuses a payment under its `UETR` or `TxId` if entries since its requested date are missing. On a successor it looks up the marker of the `TxId`.

**Reverted.** For IDs with only digits, half the timeout without a page counted as a gap too. A review found that a slow node then made `pay` use the weaker check, and pay.
A timeout does not show that entries are pruned, so the run exits with 3.

**Still open.** No list of forms is complete: a number that lost its digits after the 15th is missed, and refusing all that end in zeros would refuse every tenth 16-digit ID.
An export with a new `UETR` and a new date shares nothing with a pruned ID. One dated over 27 days later cannot be told from a monthly order that reuses its references.
Every searched ID, also `1001`, still waits for a failed archive.

**Cost.** In a gap, about 20 more lookups per integer and 300 to 1,000 per date. A pruned form is refused whatever its payee and amount were.

**Tests.** Those of `pay_gaps_test.go`, `TestChangedFilesPayNoPrunedRowAgain`, `TestSuccessorPaysNoChangedIDOfItsPredecessorAgain`.
`TestSearchPaysNothingWhileABackfillIsStalled` and `TestNumericIDIsNotPaidWhileTheArchiveFails` fail with the reverted fallback.
