# A freshly calculated half cent was refused as stale

**Found by** an independent test of clients.

**How it showed.** LibreOffice stored 0.88 for interest of exactly 0.875, and `pay` computed 0.87. `TEXT` differed in the other direction.

**Cause.** excelize exchanges numbers as texts of 15 digits, which moves a value onto a tie or off it.

**Fix.** The second evaluation, which emulates LibreOffice, rounds the argument of `ROUND` to 12 digits, and keeps that of `TEXT` below a tie. `YEARFRAC` takes its dates in either order.

**Cost.** A stale value passes if it is the other rounding of a tie.

**Test.** `TestDecimalTieIsRoundedAsByASpreadsheet`.
