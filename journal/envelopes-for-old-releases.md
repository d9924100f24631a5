# Envelopes made an old release reconnect

**Found by** a documented limit.

**Symptom.** In a rolling upgrade from bd64f84, an old node closed its connection to a relay that passed it a message of a newer kind.

**Cause.** A connection negotiates its kinds, but an envelope's origin does not know those of the destination.

**Fix.** Origins and relays put a newer kind in an envelope only from protocol version 4, which no such release can follow. The two kinds are optional.

**Cost.** Under version 3, handovers and batch confirmations use only direct connections.

**Test.** `TestLaterKindsAreRelayedOnlyUnderRulesThatExcludeEarlierReleases`. No mixed network with bd64f84 was run.
