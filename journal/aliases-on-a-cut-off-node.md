# A node that was cut off let a row be paid twice

**Found by** an independent test of payment files.

**How it showed.** `000123` settled. Seconds later `123` ran through a node that was cut off and then reconnected, and settled too.

**Cause.** The lookup of `000123` was answered from an old block. The ledger corrects such an answer only for the row's own ID.

**Fix.** Before it checks other IDs, `pay` waits for a verified block that is later than the node's clock, also with `--stale`. The client then accepts no node below that height.
Waiting for any new block would not do: a node that catches up finalizes old ones.

**Cost.** Up to one slot for a file with such IDs. While finality is halted, it times out with exit code 3 and sends nothing.

**Test.** `TestAliasesAreCheckedAtACurrentBlock`.
