# A resumed statement had entries before its start

**Found by** an independent check of clients' recorded requests.

**How it showed.** A node that had not reached `from` sent an opening at its tip. Resumed from that cursor, the statement had earlier entries and was `complete`.

**Cause.** The cursor replaced the start of the range.

**Fix.** A cursor outside the range is refused. Starting at `from` instead would leave the reader with an outdated opening balance. The Go client holds an opening until the next event, and starts again without one. A statement is not `complete` before its `from`.

**Test.** `TestResumedStatementStaysWithinItsRange`, `TestStatementThatBreaksAfterAProvisionalOpeningStartsAgain`, `TestStatementThatHasNotStartedIsIncomplete`.
