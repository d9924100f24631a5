# The stale value of a formula was paid

- **Found by:** an independent test of the file libraries.
- **Showed as:** ExcelJS changed the hours in a template, and `pay` settled the template's 8000.00 in place of 500.00.
- **Cause:** a cached value was trusted unless the workbook's `calcId` was one that libraries write. ExcelJS writes a higher one.

| Option | Verdict |
| --- | --- |
| Recognize more libraries, or only Excel and LibreOffice | Not built. A library that edits in place keeps all of Excel's properties. |
| Refuse every formula | Not built. `hours * rate` is ordinary use. |
| Load the workbook in excelize and calculate | Not built. Its time and memory have no bound, and it lacks table references. |
| Let excelize evaluate each formula on a copy of its inputs' cached values | Built, and replaced. An independent test showed that it takes an empty cell as unequal to `""`, multiplies only the first cells of two ranges, and writes 20270001 as `2.0270001e+07`. That refused right workbooks, and passed a stale value that equalled the wrong result. |
| Evaluate each formula on the cached values of its inputs with an own evaluator, and compare | Chosen. No evaluation is recursive, and every read is counted. |

- **Fix:** `Sheet.VerifyFormulas` checks every formula in a column that is not ignored, those with an empty value too, and all that they read. Whatever depends on the
  spreadsheet or its locale gives an unknown value, which `IFERROR` cannot catch, and refuses the file. excelize still calculates dates and annuities, from plain numbers.
- **Cost:** 100,000 rows with `ROUND` take 7.9 s to read, against 3.4 s without formulas. 3,000 `VLOOKUP`s over 3,000 rows take 0.8 s, and a workbook beyond the
  limit of reads is refused after 49 s (one run each, on busy cores). Other functions, and formulas that fill several cells, are refused.
- **Tests:** `TestStaleValueOfAFormulaIsRefused`, `TestFormulasThatLibreOfficeCalculatesArePaidUntilALibraryChangesAnInput`, `FuzzFormula`.
