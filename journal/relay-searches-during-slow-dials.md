# Relay searches multiplied the work of a common restart

**Found by** `scenarios/640/power-cut.toml`, which had gaps of 5.0, 5.9 and 8.75 slots with a quorum, on a host that withheld 20 to 45% of the CPU time.

| Gap | Where the time went, in seconds of the run |
| --- | --- |
| 200 small validators start at 28 | Their starts and handshakes saturate the host. A running view times out at 32, and the next takes until 36.5. |
| The 200 largest start at 98 | Handshakes until 112. The restored half replays 36 blocks until 114. Two skipped views until 116, second queries until 118, a block at 120.6. |
| All start at 168 | Starts until about 178, 91,000 handshakes and the first queries until 191, two skipped views until 192, second queries until 194, a block at 196.8. |

The last backlog settled at 210. From 202 on, the load generator had its limit of 8,192 open requests, and so did not send 2,658 transfers.

**Cause.** One part was a regression of [two](reset-link-not-relayed.md) [fixes](recovery-through-relays.md). A query searches relays for a validator that is still not connected after a slot,
and a search that finds a route refunds the rate limit. On a crowded host the handshake is merely queued, so nearly every search succeeded and allowed the next. One search is 16 messages,
8 signatures and 16 checks, which is more than the handshake that it delays.

**Fix.** Under congestion, a process does not search for a validator that it has never been connected to, until two slots have passed without a first connection to any other. That applies
for 20 slots from its start.

**Cost.** Under congestion, a restarted validator with a cut link starts to search two slots after its last new connection.

**Test.** `TestCrowdedHostSearchesNoRelaysWhileItsDialsSucceed` counts 104 envelopes without the fix, and none with it.
