# Payments waited while two sites reached each other only through a third

**Found by** `TestPeakLoad/bridge` with 192 validators. Every block was on time, and p99 was 12.6 s.

**Cause.** A request for an attestation needed a direct connection. A payment waited for the repair if its member's node and three of the five archive nodes were at the unreachable site.
With the 16 validators of the default run, each site reaches a majority of them.

**Fix.** These requests and their responses take the same path as consensus messages. Other requests stay direct, since any connected peer has that data.

| Change, added to the rows above | p99 during the fault, 96 validators, one run | `TestPaymentIsAttestedThroughRelays` |
| --- | --- | --- |
| None | 12.45 s | Not run |
| A keeper that a relay reaches is a source, and responses are relayed | 2.74 s | Passes if the connections are reset. Fails if three single ones fall silent. |
| A failed keeper is probed, and a request leaves a silent connection before that closes | Not run | Passes |

The second case is no site, so nothing had started a search: only leaders were probed regularly. A keeper is probed at most four times per slot, so that 1,000 nodes do not add to the load of a slow one.

A first version probed every keeper that was late, and sent all requests like consensus messages. On full links, those probes made working keepers count as down. In `TestBurstOnFullLinksKeepsGoodputAndFinality`,
five of ten seeds then missed 8,500 transfers/s, against one without the probes. Now only a keeper that has sent no byte until the request's timeout is probed, never under congestion, and a response
is relayed only if its request was. Five seeds of that test then had the same figures as without any probe. The p99 with 96 validators became 2.85 s.

With 192 validators and the first version of both changes, three seeds had a p99 of 2.75, 2.76 and 2.75 s, against a limit of 4 s. In the run with 96, retries fell with the waits: 20,454 direct requests became 5,946, and the envelopes grew from 17.8 to 20.3 MB.

**Not chosen.** The disseminator or a validator at the third site could collect the attestations. That is a new message and a second kind of relay, and the envelopes already have signatures and budgets.

**Remains.** Envelopes are between validators. An observer, as an ingress node or as a keeper, needs a direct connection.
