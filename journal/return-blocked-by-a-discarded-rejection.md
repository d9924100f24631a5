# A discarded rejection blocked a return on the successor

**Found by** an independent test of the operator's tools.

**How it showed.** A payment and a rejected return of it were in discarded blocks. After `genesis repay`, every `marrow return` exited with 3.

**Cause.** The successor inherits the rejected ID as used, without its outcome, and `return` moves to the next attempt only after a verified rejection.

**Fix.** The export adds a marker for each later return that no branch has settled. `return` reads it from `genesis-ids.bin` beside the genesis file, whose hash the genesis has.
Asking the node for the marker was rejected: its answer has no proof, and a false one would cause a second return.

**Cost.** Such a command reads that file once. Without the file it still exits with 3, and names it.

**Later.** An independent test of leases found that `--sign-only` still signed the inherited attempt. It now reads the marker too.

**Unchanged.** A payment of the exported blocks has no receipt on the successor, so it is paid back with `marrow transfer`.
A camt.053 statement labels no return whose payment or earlier attempt is inherited, because it cannot verify them.

**Tests.** `TestReturnSkipsAnAttemptThatADiscardedBlockHasRejected`, `TestReturnSkipsOnlyAnInheritedAttemptThatNoBranchHasSettled`.
