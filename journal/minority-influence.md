# Keeping a faulty minority from choosing leaders and timers

## The draw

A leader was a public seed modulo the total stake, so each minor unit of a deposit gave another schedule. A validator with 0.1% of the stake led 29 of 30
blocks (`TestDepositAmountsDoNotChooseTheLeader`).

| Option | Verdict |
| --- | --- |
| Scale the seed by the total stake | Not built. A change of stake still shifts the boundaries of all later validators. |
| A seed from the last certificate | Not built. Collectors choose its signers, and nodes hold different ones. |
| Weighted rendezvous hashing | Chosen. A change of one stake keeps the order of all others. |

The logarithm is in fixed point, since floating point can differ between processors. A uniform value is a lower bound of its variate, which saves most
logarithms. A draw from 1,000 validators took 17 µs on a busy machine (`BenchmarkDrawLeader`), and a schedule caches 32 views. The draws remain public, so a
member can still time its changes of stake; `docs/protocol.md` lists that limit.

## Round trips

A probe's nonce was the sender's elapsed time, and each instance had a sample. Four instances of one tiny key could therefore forge any median, and stop view
changes. Nonces are now random per peer, samples are per key and weighted by stake, and both terms of the round trip have caps. The caps matter because a
node that does not lead has few samples, in which faulty stake can be the majority.

Propagation is the two-thirds quantile and not the median: a site with half of the stake would otherwise see no wide-area network.

## Congestion

The pacemaker took a full link or core for a failure of each leader in turn. It suspended correct leaders, and replaced others as slow. It now asks the
detector whether the median queueing is 50 ms or more. One simulated run of each, with 15 validators and 12,000 transfers/s offered for about 50 s:

| Limit | Timeouts for a slow leader, before and after | Settled per second |
| --- | --- | --- |
| 12 Mbit/s | 48, 26 | 3,361, 4,050 |
| 0.1 cores | 37, 9 | 10,090, 10,574 |

The number of views hardly changed (43 to 41, and 42 to 43), so the gain is small: most failed views under overload have blocks that are really late.
Timeouts and probes were under 0.2% of the bytes in all four runs.

After an overload of 640 validators on one host, the limits stayed at 8 times their values, because a silent leader counted as a late one. A quick view change
after a leader that is down now halves them.
