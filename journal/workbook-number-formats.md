# A cell that showed another value or currency was paid

- **Found by:** an independent test of payments.
- **Showed as:** 1250 with `General" USD"`, and 1250.55 with `[<100]0.00;#,##0`, were paid as stored.
- **Cause:** excelize's text was taken as what a spreadsheet shows. It drops literals around `General`, ignores conditions and a scaling comma
  before the point, and shows the stored value for built-in formats that depend on the locale. It also showed 1250.5 with `#\ ##0.00` as `12 50.50`, which refused a right cell.
- **Fix:** `format_sections.go` selects the section, and renders it if it has only digit placeholders between fixed texts. An amount or an ID with any other
  section is refused. So an unknown construct now fails closed. The first version also refused the calendar in `[$-10409]`, which an independent test found.
- **Tests:** `TestAmountThatAFormatShowsAsAnotherIsRefused`, `TestFormatsThatShowTheAmountAreAccepted`, `TestFormatsOfOtherColumnsAreApplied`.
