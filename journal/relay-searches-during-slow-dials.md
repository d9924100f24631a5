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

**Test.** `TestOverloadedHostSearchesNoRelaysWhileItsDialsSucceed` counts 104 envelopes without the fix, and none with it.

## Figures

320 validators on 8 cores, at 20 transfers/s, all reboot for 6 s. Counts cover each process's first 28 s. The fix was measured together with [that of the dials](full-mesh-during-slow-recovery.md).
The host was shared, so the counts are more reliable than the gaps. Two further runs before the fix were void, because other programs took their ports.

| Version | Envelopes, thousands | TLS handshakes, thousands | Gap with the outage, slots | Gap with a quorum, slots |
| --- | --- | --- | --- | --- |
| 3c61a0d | 1.7 | 25.9 | 13.3 | 2.54, with 20 s for dialing |
| e26fa9a | 102 | 29.0 | 14.9 | 2.17, with 20 s for dialing |
| 8327b97 | 195, 102 | 45.7, 29.6 | 32.3, 17.6 | 17.75, 8.02 |
| Both fixes | 2.1, 1.3, 3.1 | 26.8, 27.2, 27.2 | 15.9, 14.9, 14.5 | **5.58, 4.61**, 1.99 |

With all three faults and 288 validators, one run with both fixes had a gap of **6.18** slots, after the largest validators' restart. So saturated cores still miss the limit of 4.
The rest has no single peak: handshakes take 27% of the CPU time, and starts about 18%.

| Other suspect | Finding |
| --- | --- |
| Repeated queries | 127,000 to 130,000, against 111,000 at 3c61a0d |
| Duplicate handshakes | 11 to 12%, against 10% |
| Added fsyncs | 606 against 550, for four validators that start twice. None is on the watermarks or the block journal. |
| Repeated checks of equal certificates | They are cached. Proofs take 2% of the CPU time. |
| New work at each start | Parsing the checkpoint's copy and `pay`'s table of date layouts: about 2% together. Not changed. |
