# A restored founder did not wait for listed nodes

**Found by** an independent test of the fix for [slow dials](restored-founder-outran-the-dial.md).

**Symptom.** The backup listed the later validators as pending. Over links with a delay of 350 ms, the founder became `active` before they were connected, and forked the ledger.

**Cause.** Only the handshakes of unlisted keys extended the wait.

**Fix.** The handshake of any new connection does, in either direction, and so does a connected peer that has not stated its height. The 4 slots for a claimed height begin after the handshakes.

**Cost.** Without current state, recovery ends at least 50 ms after the last new connection. A silent peer can delay it by 4 slots, as a false claim could before.

**Tests.** `TestRestoredFounderWaitsForTheHeightOfAConnectedNode` and `TestSilentDialerIsAwaitedForABoundedTime`.
