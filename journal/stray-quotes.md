# Two stray quotes merged rows

- **Found by:** an independent test of the file libraries.
- **Showed as:** with `"` as the memo of two rows, the second row became the memo of the first. It stayed unpaid, with exit code 0.
- **Cause:** RFC 4180 reads the text between the quotes as one cell, and trimming removed its line break.
- **Fix:** a row of several lines is refused if two of its lines are payments by themselves, or one in a title or the header. The directory has the same
  check, because a lost entry would fall back to its bank's `*` row.
- **Rejected:** refusing every line break in a cell. Ignored address columns have them.
- **Tests:** `TestRowsThatStrayQuotesMergeAreRefused`, `TestQuotedCellWithSeveralLinesIsAccepted`.
