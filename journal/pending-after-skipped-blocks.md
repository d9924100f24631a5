# A node that skipped blocks answered pending for a settled ID

**Found by** an independent check of clients' recorded requests.

**How it showed.** A node that installed a snapshot answered `pending` at once, at a height 500 blocks after the ID had settled.

**Cause.** The pending table ended the wait after a gap, but still raised the response's height.

**Fix.** After a gap the admission is repeated, and the wait continues. If history cannot answer, the request fails with `history_incomplete`.

**Test.** `TestSkippedBlockDoesNotEndTheWait`, `TestOutcomeInSkippedBlockIsNotReportedAsExpired`.
