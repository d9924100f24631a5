# Dials of stopped nodes delayed the one that stops a restored founder

**Found by** an independent test of the fix for [slow dials](restored-founder-outran-the-dial.md).

**Symptom.** With 30 registered nodes that did not run, a restored founder forked the ledger at its old address.

**Cause.** A node starts five background dials per second for all failed addresses together. It dialed the founder every 6 s, and recovery waits for 1.5 s.

**Fix.** The four listed validators with the lowest indexes are exempt from that limit, unless their dials are deferred. A fork takes all validators of an earlier set, and one dialed member stops it.

**Cost.** Up to one more dial per second for each address of those four while it is down.

**Remainder.** An earlier set that has none of the four, because those were pending or inactive then, still depends on background dials.

**Test.** `TestStoppedFounderIsDialedWithoutTheBackgroundLimit`.
