# A successor's statement for an earlier period was complete and wrong

Found by an independent test. It had no entries, and the genesis balance as its opening balance.

**Cause.** Any time before the genesis was mapped to height 1, which is right only for a founding network.

**Fix.** A successor refuses such a statement as `pruned`. A first version used `invalid_request`, with which the explorer would have lost the whole page, not only the two balances.

**Test.** `TestSuccessorRefusesAStatementBeforeItsGenesis`.
