# A link that closed its connections got no relay

**Found by** an independent test of recovery.

**Symptom.** With stakes of 49, 49 and 2, finality nearly stopped when a proxy reset the connections between the large validators, although the third reached both.

**Cause.** A working connection that closed was taken for a stopped process, so no search for relays began. A validator that had never connected got none either.

**Fix.** Any probed validator without a connection is searched, unless its dial may have been deferred. Searches prefer validators without a recent one, so that stopped ones
do not use up the budget. A search that finds a route refunds it, because one fault often closes many connections.

**Cost.** While a validator is down, each node that probes it sends up to four envelopes in two slots.

**Test.** `TestFinalityContinuesAfterALinkResetsItsConnections`.
