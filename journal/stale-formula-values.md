# The stale value of a formula was paid

- **Found by:** an independent test of the file libraries.
- **Showed as:** ExcelJS changed the hours in a template, and `pay` settled the template's 8000.00 in place of 500.00.
- **Cause:** a cached value was trusted unless the workbook's `calcId` was one that libraries write. ExcelJS writes a higher one.

| Option | Verdict |
| --- | --- |
| Recognize more libraries, or only Excel and LibreOffice | Not built. A library that edits in place keeps all of Excel's properties. |
| Refuse every formula | Not built. `hours * rate` is ordinary use. |
| Load the workbook in excelize and calculate | Not built. Its time and memory have no bound, and it lacks table references. |
| Evaluate each formula on the cached values of its inputs, and compare | Chosen. No evaluation is recursive, and each one's cost is known from its text. |

- **Fix:** `Sheet.VerifyFormulas` checks every formula in a column that is not ignored, those with an empty value too, and all that they depend on. The paid amount is
  still the cached one, so an error of excelize can only refuse a file. A comparison with LibreOffice found three: no unary plus, `ROUNDDOWN(15.27/3,2)` as 5.08, and
  `TRUNC` keeping noise. `formula_writer.go` works around them.
- **Cost:** 100,000 rows with `ROUND` take 8.5 s to read, against 2.3 s without formulas. 3,000 `VLOOKUP`s over 3,000 rows of 5 columns take 45 s, and the peak
  of these runs was 660 MB (one run each, on busy cores). Other functions, and formulas that fill several cells, are refused.
- **Tests:** `TestStaleValueOfAFormulaIsRefused`, `TestFormulasThatLibreOfficeCalculatesArePaidUntilALibraryChangesAnInput`.
