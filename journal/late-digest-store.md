# A late digest store hid a rollback, or lost an incarnation

**Found by** a tester (`late-store-hides-rollback`, `store-returns-during-start`). A restored disk was confirmed without `--despite-rollback`, and intact validators stayed candidates.

**Cause.** Only the start turned a mismatch into a rollback. And a store that answered between two calls of a start got a new incarnation, so nothing returned to the suspended one.

**Fix.** One function resumes every entry, and records each mismatch before anything replaces the entry. A new incarnation stays on tmpfs while another is suspended.
A record of 6412435f with both in the store counts as one that has yet to return.

**Test.** `TestLateStoreIsHandledLikeATimelyOne` lets the store return after each number of calls.
