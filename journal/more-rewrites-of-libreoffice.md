# `2027.001` was paid again as `2027001`

**Found by** an independent test of payments.

**How it showed.** LibreOffice saved a paid file, and `pay` without a flag paid it again: `2027.001` had become `2027001`, and `027-01-02` had become `0027-01-02`.

**Cause.** The [search](rewritten-ids.md) assumed at most 3 digits before a group separator, and years of 2 or 4 digits.

**Fix.** LibreOffice 7.4 then converted 30,000 random IDs of numbers, month names and separators, in four locales, with and without the detection of special numbers. The search missed 1,739 of the 8,184 rewrites.
It now knows any first group, years of 3 to 5 digits, fractions such as `4711 03/2027`, and rounding to 15 digits. `#FMT` is refused as an error value.

**Still open.** It misses 713, each of which a CSV file can have only with `--text-ids`, the statement that no spreadsheet has saved it. Most are times with overflowing or padded fields.
Others swap day and month, which equals a correct sequence of dates. `TestUnusualRewritesOfDatesAndTimesAreFound` is the expected failure.

**Cost.** An ID such as `4711-01-02` or `12 1/2` now needs the search. `MAR-1` is refused after `MAR-101` with the same payee and amount. Successors have markers for the new keys.

**Tests.** `TestIDsThatLibreOfficeRewritesAreFound`, and further sequences in `TestSequencesOfIDsAreDistinct`.
