# Ordinary IDs were refused, and a rounded one was paid

**Found by** an independent tester. `pay` refused 23 of 48 ordinary IDs, such as `R2027001`, `FT-001` and `q-0`. It paid `123456789012` again as `123457000000`, which remains if the format of `1.23457E+11` is changed.

**Cause.** [Stable IDs](stable-ids.md) refused everything that a spreadsheet can read as a value. It suffices to refuse what a spreadsheet writes.

## Options

| Option | Verdict |
| --- | --- |
| A digest of the leading digits, payee and amount | Tried earlier. Concurrent rows of one series collided, as did a five-digit ID with a date, and 100,000 integers took 1 s longer. |
| Accept forms that no spreadsheet writes | Chosen for `2027-01`, `15/2027` and `F-2027-1`. They become dates, which stay refused. |
| The canonical form as a secondary ID | Chosen for `000123` and `FT-001`, which can become `123` and `1 Ft`. The row `123` then finds its own ID used, so integers need no further lookup or item. |
| Refuse an integer of 12 to 15 digits that has only zeros after the sixth | Chosen. It concerns at most one ID in a million, and `--confirm-new` lifts it. |

Decimals, complete dates, integers of over 15 digits and text that is not ASCII stay refused. A spreadsheet writes the first three, and the last has no form that every encoding keeps.

**Tests.** `TestEachCommandAcceptsOrdinaryInvoiceNumbers`, and the rewritten forms in `TestNoCommandPaysARepeatOrAFileWithAConflict`. LibreOffice saved 30,000 accepted IDs in each of 28 locales, and changed about 6% of them.
Each result was refused or had the same canonical form. Excel was not available.

**Cost.** Three alternating runs of 100,000 rows, with 2 s slots, on crowded cores:

| IDs | 6412435f | Now |
| --- | --- | --- |
| Integers | 2.20 to 2.34 s | 2.14 to 2.32 s |
| With a prefix | 2.12 to 2.16 s | 2.24 to 2.36 s |
| Zero-padded | Refused | 2.39 to 4.33 s |
