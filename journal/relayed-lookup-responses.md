# The response to a relayed lookup took the silent connection

**Found by** a tester of [relayed lookups](lookups-through-relays.md), on real processes. A paused proxy made the links from a pruning validator to three archive nodes silent.
Another member's payment through that validator got `history_incomplete` for all 24 slots of the fault.

**Cause.** The request left the silent connection after two slots. A lookup response has bulk priority, and bulk data stays on a connection until that closes.
Attestation responses have consensus priority, so they had not shown it. The earlier test closed the connections.

**Fix.** The response to a relayed request takes the relays, whatever its priority. The first payment then settled within 2 slots of the cut, and the next in 1.

**Cost.** Such a response is also sent directly until the keeper finds the connection silent.

**Test.** `TestResponseToARelayedLookupAvoidsTheSilentConnection`.
