# The explorer shows a dishonest node's balances

**Found by** a review of the proofs of balances.

**How it showed.** A node that changes one expression of `pages/account.js` shows 999.99 for every account.

**Cause.** The browser gets the explorer's code from the node that it reads.

**No fix is possible in the explorer.** The node can remove any check, and replace any genesis, that the code contains. A verifier must come from elsewhere, as `marrow balance` does.

**Test.** `TestExplorerShowsNoFalseBalance` is an expected failure.
