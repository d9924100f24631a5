# A restarted node with a slow clock called valid evidence invalid

**Found by** an independent test of the core.

**How it showed.** A node restarted below a validator's registration, with its clock behind the time of its tip. It answered that key's double vote with
`invalid_evidence`, which is not retried, so no penalty followed.

**Cause.** [The earlier fix](slow-clock-node-acted-current.md) added the time since the tip's arrival to the test for the latest block. That time is near zero after a start, and during a whole sync.

**Fix.** The node also lacks the latest block while it has not completed its first recovery query, while it is halted, and while a peer claims a later block.
A syncing node with a peer ahead now also counts as detached with any clock, so it spreads its evidence and stray votes.

**The other users of that estimate** are unchanged. `isPresumedCertificate` errs toward a stray vote, which gets more checks than a certificate. The API's age of finality
is combined with the node's state and the peers' heights.

**Cost.** A peer that claims a false height turns `invalid_evidence` for an unregistered signer into `not_ready`, after 2 slots. Evidence against registered keys does not wait.

**Tests.** `TestUnknownSignerIsRetryableWhileASlowClockHidesTheAgeOfTheTip`, `TestSyncingNodeWithASlowClockIsDetached`.
