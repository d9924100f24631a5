# Payment files

## Problem

`pay` must pay each row once when it is killed at any moment and run again, perhaps from another machine and against
another node. It must also read what spreadsheets save without ever guessing an amount.

## Where the progress is kept

| Option | Verdict |
| --- | --- |
| A local progress file | Not built. It is missing on another machine, and wrong after a kill between a send and its write. |
| Sign every row again, and let the node answer known IDs | Not built. An `id_conflict` would show only after other rows were sent, and a Byzantine leader could apply a second signature once execution has forgotten the ID. |
| Look up every ID first, verify the receipts, and sign only the rest | Chosen. A row that is still in flight is signed twice, but execution still remembers its ID. |

Measured on a default devnet (4 validators, 2 s slots), on 32 cores that other work kept at a load average above 150:

| Run | Wall time | Client CPU | Client RSS |
| --- | --- | --- | --- |
| 100,000 new rows, three files | 1.83, 1.85, 1.79 s | 2.05, 1.96, 1.77 s | 140 to 148 MB |
| 100,000 settled rows again | 1.38 s | 4.65 s | 124 MB |
| Killed with 74,400 rows sent; again 3 s later on another node | 1.70 s | 3.64 s | 129 MB |
| Killed while sending; again at once on another node | 2.97 s | 1.58 s | 143 MB |
| 1,000,000 new rows | 22.7 s | 22.0 s | 1,208 MB |

After both kills, the statement had each of the 100,000 IDs once. Looking a settled row up costs over twice the CPU of
paying it, because a lookup returns one Merkle path per row and a submission one multiproof per block. Memory grows with
the file, because every row is validated before the first is sent; hence the limit of 2,000,000 rows.

Killing `pay` 10 ms after it began to send interrupted nothing: no row had left. All 100,000 fit in one block, so the
test stops half of the requests in a proxy and depends on no timing.

## Amounts

Each amount is parsed twice, with `.` and with `,` as the decimal separator, and is accepted if only one reading exists or
both agree. Inferring the separator from the delimiter or from other rows was not built: the value of a row would then
change when another row is deleted.

Of 61 rewritten forms of one file (delimiters, encodings, number formats, title rows), none was misread. Scientific
notation, currency units and total rows are refused by row.

Those forms all kept the file's meaning, so they missed files that have two. `1,250.00` under `amount,memo` has the right
cell count, and an ignored `status` column can say "cancelled". A list of dangerous column names was not built, because no
list covers every language. Any unknown column with a value is refused instead.

## IDs that a spreadsheet rewrites

A spreadsheet saves `000123` as `123`, and the file then paid again.

| Option | Verdict |
| --- | --- |
| Normalize IDs before signing | Not built. Rows that were paid under the padded ID would be paid again. |
| Refuse every numeric ID | Not built. Invoice numbers are common, so everyone would pass the flag. |
| Refuse only the IDs that a spreadsheet changes | Not enough: `transfer`, a message or `--text-ids` can have paid `000123`. |
| That, and look up the other spellings of each unpaid numeric ID | Chosen. 100,000 numeric IDs take 3.7 s, against 1.5 s for text IDs. |

The lookup covers padding to 20 digits or 6 decimals. Dates have too many spellings, so only their refusal protects them.

## Unicode normalization

A later pass ran 260 rewritten forms of two CSV files, a workbook, a pain.001, a pacs.008 and a directory through `pay --dry-run`. No amount or account was misread.
Decomposed text (NFD, as in macOS file names) changed a message's tag, which only makes a repeat fail. The same change in an ID paid the row twice, as a
test confirmed: `Müller-1` has two encodings that look identical.

Normalizing before signing was not built, for the same reason as above. `pay` looks up the ID's NFC and NFD forms, and refuses the row if either is used. An ASCII ID costs no
lookup. An ID that was paid in a mixture of both forms is not found, and two concurrent runs with different forms both pay.

## Formats

`xml.Unmarshal` keeps the last of two amounts, so the reader collects known paths from tokens. excelize's row iterator
drops XML errors, so a truncated sheet would pay its first rows; each part is checked first. It also gives no cell types, so
a sheet is read twice, as stored and as shown. The expected cost was the ledger, but it is `encoding/xml`, at about 25 MB/s.

Reading 100,000 payments, in alternating runs at a load average of 50 to 120:

| File | One goroutine | Second goroutine (chosen) |
| --- | --- | --- |
| pain.001, 142 MB | 7.8, 7.1, 7.1 s; 81 MB | 5.6, 7.0, 6.0 s; 81 MB |
| Workbook, 2.6 MB | 7.7, 6.7, 7.4 s; 187 MB | 5.5, 6.1, 5.9 s; 240 MB |

Tokenizing chunks in parallel would gain more, but needs its own handling of nesting, comments and encodings, and was not built.

A refused message gets an `RJCT` only if none of its IDs is settled or pending. Otherwise a repeat with a wrong directory
would tell the sender's system to issue paid payments again.
