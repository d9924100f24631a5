# Entries and statements could contradict their query

**Found by** a review of what [the proofs of transfers](false-entries.md) had left open.

**How it showed.** Behind an editing transport, the Go client, which `watch` uses, accepted another account's transfer, a transfer before the cursor, a cursor that skips entries,
and invented deposits, payouts and penalties. `ReadStatement` accepted balances that do not reconcile, which only the command checked, and both accepted a false balance at height 0.

**Cause.** A receipt proves that a transfer has settled, but not that it answers the query. Other kinds were checked only by their accounts.

**Fix.** The client compares each entry with the query's account, cursor and block, and each deposit, payout and penalty with its block. A reward can have no ID, memo, details or key.
`ReadStatement` reconciles, and checks the range and an opening at height 0, except that of a deposit or of a successor's single account, against the genesis.

**Not fixed.** Rewards and details have a proof only in the whole block. By default every 16th block pays rewards, so a daily statement would download 2,700 blocks, and with details up to 43,200,
of an estimated 1 MB each at 4,000 transfers per second. Completeness needs every block too, and the state root has no proof of one balance.

**Cost.** One block download per block with a listed deposit or payout, or with a penalty. A statement of 800 transfers in 800 blocks, with one deposit, took 0.77 s instead of 0.91 s (medians of 3), which is noise.

**Test.** `TestFalseEntryIsRefused`, `TestEntryOutsideTheQueryIsRefused`, `TestInconsistentStatementIsRefused`.
