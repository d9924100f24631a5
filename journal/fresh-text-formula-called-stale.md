# Freshly calculated text formulas were refused as stale

**Found by** an independent test of clients, which named three. A comparison of about 230 formulas with LibreOffice 7.4, on 400 random rows each, found about 60.

**How it showed.** `pay` refused `"x"&(D2-E2)`, `UPPER("straße")`, `TEXT` of a text, of a negative tie, with a padding or of a time, and comparisons of differences.

**Cause.** Texts had to be equal, although an unrounded number shows its rounding error in them. `TEXT` used the formatter of cells, which handles only positive numbers exactly.
LibreOffice has its own case mapping, tolerance and summation, and its truth values are numbers.

**Fix.** A number that the formula itself joins to a text gets the tolerance of numbers, if either text shows at least 12 digits of it. `TEXT` selects its own section. The second evaluation emulates the rest.

**What remains.** With new random rows, 8 formulas are refused. Three convert a text such as `A12` to a number, which depends on the locale. The others are `TEXT` with `?`, `DAY` of an empty cell,
`FIND` of an empty text, a joined integer of 16 digits, and the comparison of a ligature with its capitals. Excel was not available for a comparison.

**Cost.** A stale text passes if a joined number differs only within that tolerance.

**Test.** `TestTextThatLibreOfficeCalculatesIsAcceptedUnlessStale`. `TestUnusualTextThatLibreOfficeCalculatesIsAccepted` is the expected failure.
