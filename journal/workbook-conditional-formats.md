# The number format of a conditional rule was ignored

- **Found by:** an independent test of the file libraries.
- **Showed as:** a cell that a rule shows as `25,000 JPY` paid EUR 25000.00.
- **Cause:** only the cell's own style was read.
- **Fix:** a cell must give the same value under its own format and under that of every rule that covers it, also in Excel 2010's extension. A data bar or icon
  that hides the value counts as a format.
- **Cost:** conditions are not evaluated, so a rule with a foreign currency refuses the cells in its range even while it is false.
- **Tests:** `TestAmountThatAFormatShowsAsAnotherIsRefused`, `TestConditionalFormattingOfExcel2010IsApplied`.
