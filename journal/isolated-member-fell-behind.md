# A member fell behind for a minute after it had repeated old IDs

**Found by** a tester who read [the isolation of such members](merged-groups-shared-errors-and-delays.md), before its release. Only a unit test showed it.

**Cause.** The member was admitted one group per round trip to the peers, but a steady sender causes about 20 groups per second.
With a round trip above 50 ms, its new payments queued for up to 10 s, and were then refused.

**Fix.** The groups that have waited during a lookup share the next one, up to the usual 8,192 IDs. The member still has one lookup at a time.

**Test.** `TestIsolatedMemberKeepsUpWithGroupsThatArriveFasterThanALookup`.
