# A row that a theme's color hid was paid

**Found by** an independent tester, in `reports/theme-color-hides-paid-row`. The font had a color of the theme or the palette, and the fill had the same one in RGB.

**Cause.** Only black and white were resolved. A run of rich text was compared only with white.

**Fix.** The reader resolves the workbook's theme and indexed colors, and applies a tint to the HSL lightness. It compares each run's color with the cell's background. The styles part is read twice, because its palette comes last.

**Test.** `TestColorsAreComparedByTheirRGBValues` takes the expected colors from excelize.
