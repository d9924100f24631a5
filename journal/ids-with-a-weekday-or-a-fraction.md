# An ID with a weekday or a fraction of a second was paid again

**Found by** an independent test of the fix for [rewritten IDs](rewritten-ids.md).

**How it showed.** LibreOffice saved `00:01.5` as `00:01.50`, and `Mon 4 Jan 2027` as `01/04/27`. A run with `--text-ids` paid the rows again.

**Cause.** The comparison knew neither weekdays nor minutes and seconds without an hour. Passing 47 such IDs through LibreOffice in three locales showed two more
changes: it rounds a fraction, and carries hours beyond 24 into the date.

**Fix.** The comparison covers all four, with weekdays in six languages.

**Cost.** Of two equal payments to one payee, the ID `00:01.5` is refused after `00:01.51`.

**Tests.** `TestRewrittenIDsAreFound`, `TestSequencesOfIDsAreDistinct`.
