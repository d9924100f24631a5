# The wait for counted entries outlasted a short timeout

**Found by** a review of [the entry counts](entry-counts.md).

**How it showed.** While a node did not answer for old entries, as with a hung archive, the read of an old balance waited 10 s. A shorter `--timeout` ended it without the unproven balance.

**Cause.** The wait took half of the context's deadline, and a command's context has none: a timer that restarts with progress cancels it.

**Fix.** Commands pass their timeout as `Config.IdleTimeout`, and the wait takes at most half of it.

**Cost.** With a timeout under 20 s, a slow node's old balance is marked unproven sooner.

**Test.** `TestIdleTimeoutLimitsTheWaitForCountedEntries`.
