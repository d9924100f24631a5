# Fresh formula values were called stale, and a stale ID passed

**Found by** an independent test of workbooks.

**How it showed.** LibreOffice's values of `gross - net`, annuities, `MROUND`, `ROUNDDOWN` and `WEEKNUM` were refused. A stale ID of 15 digits passed, and its unpaid row was reported as settled.

**Cause.** The tolerance was relative to the result: too small after a subtraction, and above 1 for 15 digits. LibreOffice and Excel also round and number weeks differently.

**Fix.** The tolerance covers the rounding of the inputs, up to 0.0001, and never reaches 1 below 16 digits. A value may be that of either program.

**Cost.** A second evaluation of a formula whose first result differs. A stale value passes if the other program would calculate it.

**Tests.** `TestFormulasThatLibreOfficeCalculatesArePaidUntilALibraryChangesAnInput`, `TestStaleValueOfAFormulaIsRefused`.
