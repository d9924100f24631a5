# `watch` ended when a lagging node did not know a payer

**Found by** an independent test of the clients.

**How it showed.** With its stream on a current node and its lookups on a partitioned one, `watch` exited with `unknown_member` at the first credit from a new member.

**Cause.** The lookup of an entry's receipt did not require the entry's height.

**Fix.** Every request for an entry's proof sends that height as `Marrow-Min-Height`, so a lagging node answers `not_ready` and the client fails over.

**Cost.** A lagging node holds that request for 0.5 s.

**Test.** `TestEntryOfANewPayerIsNotDeniedByALaggingNode`. `TestVerifiedStreamsResumeAfterConnectionsBreakInsideEvents` now covers resumption with proofs, and found no bug.
