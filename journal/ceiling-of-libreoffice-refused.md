# `pay` refused LibreOffice's `CEILING` and `FLOOR`

**Found by** an independent test of the clients.

**How it showed.** A workbook with `CEILING(A1;0.05)`, typed in LibreOffice, was refused for the unknown function `CEILING.MATH`.

**Cause.** LibreOffice saves its own two functions under the `.MATH` names. It keeps the short names only for formulas that it has imported, as it had those of the test.

**Fix.** `pay` evaluates both, with their optional multiple and mode, and for negative numbers. It still refuses a multiple that is 0 or empty. Other formulas cost nothing more.

**Tests.** `TestCeilingAndFloorOfLibreOfficeAreEvaluated`, and seven more formulas in `TestFormulasThatLibreOfficeCalculatesArePaidUntilALibraryChangesAnInput`.
