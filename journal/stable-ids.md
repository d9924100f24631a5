# Stable IDs in tables

## Problem

A table's row is identified by its `id` cell, and spreadsheets rewrite such cells. `pay` searched the member's history for anything that an ID could have been. After 676 lines of spellings,
`CHF0100`, which LibreOffice saves as `CHF 100.00`, was still paid twice, and `2027.10` was refused after `2027.1`. The set of rewrites is open, so no search can be complete.

## Decision

Sign only IDs from a set S with one property: a spreadsheet leaves an element of S unchanged, or turns it into something outside S. No flag overrides it. Every ID is still looked up, so a paid row reports its outcome.

| S | Verdict |
| --- | --- |
| IDs that start with a letter, as the manual advised | `CHF0100`, `Jan-27` and `wahr` are converted. |
| Text with a word that no locale reserves | Has the property, but refuses `1001`, the most common ID. |
| That, and integers of up to 15 digits | `000123` becomes `123`, but only one of the two is ever signed. With one flat list of words it refuses `PO-17` (Monday in Czech), `SO-1001`, `A1` and `2027-01-bob` (an ISO 4217 code). |
| Words are reserved only where they can form a value | Chosen. A currency needs an amount around it, a weekday a date with two numbers, and AM a number before it. `2027-0001` has two long groups, which no date has. |

The words come from LibreOffice's locale data. All its 273 locales have 1,192 month words, among them `pay`, `a` and `b`. So the list covers 53 common languages, and the locales that Windows has too.

## Measurements

LibreOffice 7.4 opened and saved 40,000 generated IDs in each of 144 locales, twice in a row. They mix that locale's own words with integers, inner spaces and 15 separators.

| Rule | IDs | Changed | Stable IDs that changed |
| --- | --- | --- | --- |
| First version: words of 53 languages, and AM only after one or two digits | 5,759,977 | 211,698 | 5,839 |
| Words of all 144 locales, and AM after any number | The same | | 1, the Frisian Boolean `net wier` |
| That fixed, on new IDs | 5,759,979 | 210,745 | 1, `4.002-a.m.` in Italian |
| That fixed | The same | | 0 |

No changed ID became stable text. No stable integer changed. My wrong guess was that an hour has at most two digits: LibreOffice reads `4000120270115pm` as noon.
The last sample found one miss in 5.8 million, so another may exist. CI repeats the check with 80,000 IDs in four locales.

Excel was not available. It shows an integer of 12 digits as `1.23457E+11`, which is refused. The property covers saving, not editing: whoever clears the format of that cell, or of a date, gets a new stable integer.

## Earlier releases

They signed `000123` and `2027-01`, so on an upgraded network an integer also looks up about 25 forms. For 100,000 rows that takes 5.3 to 7.3 s, against 1.4 to 1.7 s with a prefix, whatever the member's history.
