# A late node served receipts between two forks unmarked

**Found by** an independent check of clients' records, in one run with three branches.

**How it showed.** The branches started at heights 12 and 27. An erased node synced one, halted with `disputed_height` 27, and briefly served receipts of heights 20 and 24 unmarked.

**Cause.** The first verified conflict ended the refusal of the blocks that the node had synced from halted peers. It need not be the lowest. The notices of the
lower fork come once per slot, and wait for a backoff of up to 16 slots, because they could not be verified during the sync.

**Fix.** Those blocks stay `not_ready` below the disputed height for 4 slots after the halt, and after each notice of a lower height, for at most 32 slots in total.

**Cost.** A late node serves the undisputed blocks that it has just synced 4 slots later, or 32 with a lying peer.

**What remains.** A node that gets no notice of the lower fork within the wait has the same inputs as one in a fork with two branches.

**Tests.** `TestSuspectedBlocksBelowAForkAreRefusedWhileALowerForkIsPossible`, `TestLowerForkIsExpectedUntilItsNoticeIsVerified`, `TestFalseNoticesOfALowerForkHaveABoundedEffect`.
