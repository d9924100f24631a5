# Many equal payments made the search time out

**Found by** an independent test of payment files. A second message of 10,000 premiums with one `EndToEndId`, amount and pair of accounts ran for 241 s, and timed out.

**Cause.** Their index key omits the text, so each row was compared with each entry.

**Fix.** Rows that share a key are grouped by the names and texts that they have in common with an entry. Each entry restarts the timeout.

**Cost.** None was measured. That message now settles in 7 s.

**Tests.** `TestManyPaymentsThatDifferOnlyInTextDoNotTimeOut`, `TestSearchComparesOnlyRowsThatMayHaveTheSameText`.
