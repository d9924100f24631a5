# What a workbook shows as canceled

## Problem

A tester struck a row of 8,000.00 through, and `pay` paid it. An amount shown as ~~80~~75.00 was paid as 8,075.00. The reader already
refused hidden rows and number formats that show another value, but it read no font.

## Options

| Option | Result |
| --- | --- |
| Skip struck rows, and drop struck digits | A guess. Some people strike through what is paid, and a memo with a struck word has no single meaning. |
| Refuse strikethrough only | Fixes the two cases. A line drawn across the row, a diagonal border and white text cancel a row just as well. |
| Refuse every attribute that hides or crosses out a value, with the cell's name | Chosen. |
| Refuse every style that is not the default | Most real sheets have colors and borders. |

`xlsx.Markup` has strikethrough, diagonal borders, text in the color of its background, superscript runs (a footnote mark turns 100 into 1001), and
drawings that cover a cell. They come from the cell's style, its text runs, and every conditional format that covers it. Conditions are not evaluated, as for
[number formats](workbook-conditional-formats.md).

Three exceptions keep ordinary sheets working. Headings may be white, because a table's style supplies their background. A logo may overlap them. A memo may have superscript.
In the other direction, strikethrough counts in an ignored column too, since striking out the payee's name is a common way to cancel a row.

Twelve workbooks were also saved again by LibreOffice 7.4, which rewrites styles and anchors: the seven marked ones were refused with the right cell, and the five ordinary ones read unchanged.

## Equality was too narrow

A second tester wrote 43 workbooks, and five hid a row that was paid: a height of 0.75 points, a font of 1 point, `FEFEFE` on white, an open comment over the row, and black text under a conditional black fill.
The first three now have thresholds: 4 points, and 24 of 256 levels in every channel, which refuses Excel's "white, darker 5%" and accepts its "darker 15%". The last had been judged without the cell's own style. A conditional style is now
applied to that, which also accepts a white conditional font on a blue cell.

## Not covered

A red fill that a team has agreed to mean "canceled", closed comments, and print areas. None of them hides or crosses out a value. Theme and palette colors other than black and white are compared only by their index.
