# The explorer confused IDs that differ in spaces

**Found by** an independent test in a browser.

**How it showed.** A search for the ID `trail ` opened `trail`, tables collapsed spaces, and a future day's opening balance looked final.

**Cause.** The search trimmed its input, only one page preserved spaces, and only the closing balance had a provisional label.

**Fix.** The search opens the ID as typed if it has an outcome, and otherwise offers both forms. All IDs and memos keep their spaces, and the label is "Opening balance so far".

**Test.** `statements.test.js` of the browser tests.
