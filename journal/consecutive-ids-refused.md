# `20270109.010` was refused after `20270109.009`

**Found by** an independent test of payments.

**How it showed.** With one payee and amount, `pay` refused every tenth ID of the form `YYYYMMDD.NNN` as a rewrite. It also refused `20270109.00000010` after `20270109.00000009`, and `4712` after `4711 3/3`.

**Cause.** The paid ID, rounded to the 10 digits of a default format, was compared by value. So it matched an ID with trailing zeros, which that format omits.

**Fix.** That rounding no longer relates two IDs with the same number of decimals. The search misses the same 713 of [8,184 rewrites](more-rewrites-of-libreoffice.md) as before.

**Still open.** The other two refusals cannot go. LibreOffice 7.4 saves `20270109.00000009` as `20270109.00000010` in a cell with 8 decimals, and `4711 3/3` as `4712` if it detects special numbers.
Likewise, `2027.10` is the number `2027.1`. `TestNextIDThatEqualsARewriteIsDistinct` is the expected failure.

**Cost.** A new numeric ID has up to two more search keys. If one save rounds `20270109.009` to `20270109.01`, and a second pads that to `20270109.010`, the row equals the next of its series,
and is paid with `--text-ids`. `TestIDThatIsRoundedAndThenPaddedIsFound` is the expected failure.

**Tests.** Further sequences in `TestSequencesOfIDsAreDistinct`, and further pairs in `TestRewrittenIDsAreFound` and `TestIDsThatLibreOfficeRewritesAreFound`.
