# Replaced primaries forked the ledger in a second partition

**Found by** a documented limit of [the rule for pairs](pairs-with-a-third.md).

**Symptom.** Two primaries with 40% of the stake were cut off, and their standbys took over. A validator with 32% then changed sides, and both sides finalized.

**Cause.** A primary stepped down only while validators were connected to both instances. That validator had seen the takeovers, but no longer reached the standbys.

**Fix.** A validator remembers which `active` instance another one has replaced, and tells it when it connects again. Among pairs with a third of the stake, an instance becomes a standby once over a sixth
of the stake has said so. Its takeover needed over half, and every quorum has over a sixth in common with that half. Earlier releases take the message for an ordinary `duplicate`.

**Cost.** Such a primary must recover again, beside half of the stake, even if its replacement has failed since. Byzantine validators with a sixth of the stake can force that.

**Remainder.** A witness forgets the takeover when it restarts, remembers one per key, and tells only over a direct connection. Storing and relaying it was not attempted.

**Tests.** `TestFormerPrimariesDoNotForkInASecondPartition` forked before the fix. `TestRestartedWitnessOfATakeoverDoesNotAllowAFork` is an expected failure.
