# Two JavaScript tests failed now and then

**Found by** CI, and 12 repetitions of the browser tests.

**How it showed.** "An era ended during each of 10 transfers", and a scroll position that was off by 84 pixels. Both answers of the product were right.

**Cause.** The client's tests shared a devnet with the explorer's, which ends eras. After two eras a receipt may skip them, and then lacks the certificates that the test edits.
And a notice of a short stall is 84 pixels high: when it disappears, the browser adjusts the scroll position.

**Fix.** Each suite has its own devnet, and the client's tests no longer retry. The tests of scrolling hide the notices.

**Test.** `TestJavaScriptAgainstDevnet`.
