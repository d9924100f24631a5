# The statement of a fork's other branch was truncated

**Found by** an independent test of the core.

**How it showed.** Each branch had changed a deposit. `statement --csv` from a node of the other branch ended before its first transfer, with exit code 3 like a whole one.

**Cause.** Entries were verified from the saved checkpoint, which is on the user's own branch.

**Fix.** If a halted node lacks the block of the saved checkpoint, `balance`, `statement` and `watch` verify from the genesis, and leave the checkpoint unchanged.
The genesis also accepts a history of paid-out keys, so the command then always exits with 3. `--checkpoint` is never overridden.

**Cost.** One more request to a halted node. For exit code 0 on a period before the fork, ask a node of your own branch.

**Test.** `TestStatementOfTheOtherBranchIsWhole`.
