# The suspension of an instance lost its suspicion of a fork

**Found by** a tester who read [the change that suspends instances](failed-dials-and-pair-checks.md), before its release. Only a unit test showed it.

**Cause.** A node states its suspicion once per change and connection. A suspended instance got a new record when it answered, but saw no new connection.
So its peer forgot the suspicion, and could serve blocks that it should withhold. The instance also missed the end of its peer's suspicion.

**Fix.** Suspicions are exchanged with suspended instances too, and the new record keeps them. It costs nothing.

**Test.** `TestSuspicionsOfAForkOutlastASuspension`.
