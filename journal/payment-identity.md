# The identity of a payment in a file

## Problem

The ledger knows a payment by its ID, accounts, amount and memo. Two pacs.008 payments between two banks, with one `EndToEndId` and
different customers, were one transfer, and both were answered with `ACSC`. `--id-element` and `--encoding` changed the ID, so each paid a file again.

## The ID

| Option | Verdict |
| --- | --- |
| A hash of the whole payment | Not built. A corrected name or date would pay again. |
| Keep `--id-element`, and look up the other references | Not built. Two concurrent runs with different flags would both pay. |
| `EndToEndId` with `InstrId` | Not built. Exports renumber `InstrId` when a row is removed. |
| `UETR`, else `TxId` | First version. A `TxId` is unique only for a period, so a sender that counts from 1 was refused for ever. |
| `UETR`, else `TxId` with a hash of `EndToEndId`, else `EndToEndId` | Second version. An export with a new `UETR` paid again, and so did the 469af79 command on a file that this release had paid. |
| `EndToEndId`, and the second version's ID once a receipt shows that another payment has it | Chosen. A receipt is final, so all runs agree. The tag has separate hashes of the content and of the `UETR`, and a match of either is refused. Only a payment under the fallback ID is not recognized after a new `UETR`: the ledger has no index by content. |

A reused ID must not be reported as settled, and only the memo can carry the difference. The first version added a tag only
for pooled accounts without a `UETR`, to keep memos exact. It missed payments that differ only in `InstrId` or date, and a payee could
not predict it. Every memo now has the tag. It costs 10 of 140 characters, and lets a member who guesses all references, accounts and names confirm the guess.

## Transfers of earlier releases

They have no tag, and any of four IDs. A transfer with the same amount and text may be this payment or its twin: paying risks a double
payment, and `ACSC` a missing one. `pay` refuses, and `--id-element` now states that it was this payment. Rejected transfers count too,
because the sender has issued them again. Without the 7-day bound, one old `RENT` would block every later month.

Allowing only ASCII IDs with `--encoding` was not built: users would convert old files, and lose the bytes from which the old IDs follow.
`pay` looks up each non-ASCII ID in every encoding instead. 100,000 such rows take 6 to 8 s, against 1 s.
Lookups alone let two concurrent runs with different encodings both pay. So after the lookups, only the `windows-1252` reading of an ID can be new.
Both checks recover the bytes by encoding the ID again, which fails for four Big5 codes. Such an ID was paid twice, and is now refused.

## Truncated CSV

Requiring a final line break refuses ordinary exports. The last cell is compared with those above it instead. A test of every prefix
showed that all decimals are no proof: `1,25` starts `1,250.00`. A cut inside a column of whole numbers cannot be detected.

## Workbooks

Limits in front of excelize had failed, because it builds a tree for each part, and it reports neither formulas nor cell types while it
streams. Package `xlsx` reads the parts itself, and uses excelize only to format numbers. Evaluating formulas was not built: it has no
bound, and a second engine can disagree with the one that the user saw.

| Workbook | Before | After |
| --- | --- | --- |
| 100,000 payments | 250 MB | 150 MB |
| 50 million styles, or 120 million text runs | Over 4 GiB | Refused in 0.03 s by the compression ratio |
| The text runs, padded to pass that ratio | Not measured | 44 s, 50 MB |
| 500 MB of shared strings, padded | Not measured | 9 s, 517 MB |

Refusing all formulas beside any volatile one would refuse a `TODAY()` in a title. A volatile cell above every referenced row has no dependent, so it is allowed.
