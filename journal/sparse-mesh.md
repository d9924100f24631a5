# Connections on demand, and trees in a sparse graph

## Problem

A full mesh of 1,000 validators has 499,500 TLS connections. [Staged dials](staged-dials.md) only postponed most of them: a restart still needed a connection from every node to the
70% of the stake that are hubs, which is 85,000 of 204,480 among 640 validators, and the rest followed during the next minutes. A launch of 640 validators on 32 cores took 95 s.

Version 4's recovery asks every validator. Version 5 does not, but four things still assumed the mesh: each batch had its own tree over all validators, a start needed the heights of a quorum,
a vote's `stored` needed a quorum's disks, and every sum of stake counted connections.

## Cheaper handshakes do not suffice

A profile of 112 validators during the 6 s after a common reboot had 27% of the CPU time in connects and handshakes. Of those 27 points:

| Part | Points |
| --- | --- |
| TCP connects | 4.6 |
| X25519 | About 4 |
| Ed25519 signatures and their checks | About 4 |
| Growing goroutine stacks, allocations, key schedule, system calls | The rest, without a peak |

Session resumption keeps the key exchange, so it would save about a sixth, and it needs tickets that survive a restart. Noise was [estimated](crowded-hosts.md#what-failed) at a fifth of a restart. Neither was built.
A process start with a genesis of 640 validators takes about 120 ms of CPU time: 32 ms in package initializers, 22 for the genesis and its keys, 18 for the API's schemas, and 13 for the ledger. That was left alone.

## Design

Votes still go straight to the leader, because a further hop would be in every block's latency. So the leader needs all connections, and nobody else does.
[peers.md](../docs/peers.md#connections) lists who dials whom.

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| Which graph? | An edge wherever a hash of both IDs is below a threshold, with a mean degree of 48. A new validator or site moves almost no edge. | A grid of √n × √n per site gives exact two-hop trees with 36 neighbors. But each change of a site's members shifts all positions, and sites are learned just after a restart, when handshakes cost most. |
| Who asks for a connection? | The component that needs it, with a lease of 4 slots. | A dial on each send: in a stall, timeouts go to 16 further validators per repeat, which would rebuild the mesh at the worst time. |
| How healthy is an unconnected validator? | Healthy if one of the last 4 blocks has its vote. | The leader's list of relays: one faulty leader controls it, and a restart loses it. |
| How much stake is connected, without a recent block? | What the node has seen, plus the neighbors' share of the rest. | A share by count: if the 200 largest fail, it would estimate about 55% instead of 25%. All connected peers as the sample: hubs and leaders are chosen by stake, and bias it. |
| When has a start caught up? | With over half of the stake by that estimate. No safety rests on it. | Two thirds: with 30% down, by calculation about a third of the samples would miss it. |
| Is a node behind, by its peers' claims? | Only by a third of the stake that it has really heard. | The estimate: a few large faulty neighbors could make a node refuse reads for good. |
| When is a vote `stored`? | Once a block has it. After 3 slots, or in a stall, the node dials all and copies it. | Dialing at once: 150 offenses at 150 nodes would cost 150,000 handshakes. |
| Is an unneeded connection closed? | After 64 slots. | Keeping it saves a later handshake. But the network would drift to a full mesh, and the sparse state would occur only after failures. |

A node that waits dials further validators by stake, so every search ends as in a full mesh, only later. The rate falls with the host's load.

The standing cost is one handshake per node and slot as a dialer, and on average one as the leader. By the 1.8 ms of [staged-dials.md](staged-dials.md), that is up to 2 ms per block and validator, less what is still connected.

## Trees

A tree is a breadth-first search of one site's validators, in an order that the item's digest selects. A validator with more neighbors at its site is more often near a root.
Copies that a validator sends per batch, among 1,000 at three sites with 3% down and 16 disseminators; 400 batches:

| Fan-out | Highest | 99th percentile | Mean hops |
| --- | --- | --- | --- |
| 20, as in the full mesh | 3.17 | 2.26 | 3.41 |
| 8 (chosen) | 1.90 | 1.65 | 3.79 |
| 6 | 1.65 | 1.54 | 4.15 |
| 4 | 1.64 | 1.44 | 4.73 |

All rows divide a parent's fan-out by its relative degree. Without that, and with a fan-out of 11, the highest among 300 validators was 2.74. The wrong guess had been a biased draw; a uniform one changed 2.80 to 2.74.

Each validator computes the whole tree of its site. Listing candidates took 122 µs per item at three sites, and 289 µs at one. Counting bits in words took 48 and 178 µs on a busier machine, against 10 and 22 µs
for the full mesh's shuffle. That is the design's largest standing cost at one site, and a reason why networks of up to 64 validators keep the shuffle.

With 200 ms per hop, 100 validators and the graph's trees, `TestValidatorsReceiveFewCopies` sent 2,973 copies of 990, against 2,969 in the full mesh and its limit of 2,970. That test stays on the full mesh.

## Comparison

`scenarios/640/power-cut-with-absent.toml` on an idle 32-core machine, three alternating runs. The full mesh is 41068a23, which has staged dials. The sparse one is that commit with e4cd83a7 and 0568fe38.

| Figure | Full mesh | Sparse |
| --- | --- | --- |
| Launch, s | 98, 94, 95 | 9, 8, 11 |
| Longest gap with a possible permit, slots; the limit is 4 | 3.59, 3.06, **4.30** | 2.15, 2.43, 3.99 |
| From a quorum's return to finality, slots | 3.59, 3.06, 4.30 | 1.62, 1.23, 2.69 |
| Longest recovery of a node, slots | 7.98, 7.47, 8.96 | 6.08, 5.67, 6.21 |
| p99 over both outages, s | 31.7, 31.2, 39.0 | 28.3, 30.1, 31.4 |
| CPU time of a run, with its launch, s | 6,219, 5,998, 6,335 | 4,592, 4,610, 4,696 |
| Mean peers of a node: after the launch; at the end | 622; 638 | 105 to 108; 222 to 247 |

The failing run of the full mesh waited 169 s for its host's cores. The steady state takes 55 to 65% of the cores in both designs, so the mesh's cost was in its handshakes alone.
The count of peers rises for 64 slots, because each past leader stays connected that long. That is about 77,000 connections instead of 204,480.

In the simulator, on three sites with 80 ms and 0.5% loss; one run each. The simulator charges nothing for a handshake.

| Case | Full mesh | Sparse |
| --- | --- | --- |
| `TestPeakLoad`, 192 validators, 300/s: p99 without a fault, s | 2.29 | 2.29 |
| A site is cut off; afterwards | 2.64; 2.36 | 2.54; 2.32 |
| A site relays nothing | 2.31 | 2.32 |
| Two sites reach only the third | 12.8 | 12.6 |
| 80 validators, 10,000/s on 25 Mbit/s with 362-byte packets: p99 before, during and after a site's cut, s | 4.81, 4.02, 3.67 | 3.15, 3.42, 3.35 |
| Bytes in trees; in repairs and catch-up, MB | 1,783; 134 | 1,839; 191 |
| The most that one validator sends in trees, over the mean | 1.25 | 1.45 |

The second case has the link's share of 100,000/s on 250 Mbit/s. That rate itself was not run. The fourth row misses its limit of 4 s in both designs, although every block is on time.
The cause was that [attestations were never relayed](attestations-through-relays.md).

## What failed

- **A wait was shown only after a stall of 2 slots,** so that an estimate could raise no false alarm. That delayed the confirmation after a total reboot by 5 s. An old tip now suffices.
  The node also polled for the operator's request only twice per slot, after it had published the offer at the previous poll. It now polls eight times per slot while it waits.
- **The dials of a waiting node rebuilt the storm.** During the outage of the 200 largest, the others dialed exactly those, and one answer made all retries eager. That was found by reading the code, after the mean count of peers
  had risen from 89 to about 150 at their return, where one run had its gap of 3.99 slots. Such dials are now a survey, of which one failed dial is repeated per second. That change was not timed.
- **A request to an unconnected keeper failed at once,** and suspended that keeper. It now waits for the dial.
- **Any block can change who is absent,** and with that the leader of the very next view. Nodes also dial who would lead then. This was found by reading, and no run showed its cost.
- **Random runs of 24 validators failed on links of 2 Mbit/s.** With only floods of stray votes and restarts, 12 of 30 seeds failed, and 13 of 30 with a full mesh. Those links were drawn for 7 validators, so these runs have four times the rate.

## Other scenarios

With 96 validators, a degree of 20, 4 hubs and 150 transfers/s on 6 cores, one run each of these files of `scenarios/640/` passed. `random-faults` ran for 208 of its 608 s.

| File | Longest gap with a quorum, slots | Longest takeover, s |
| --- | --- | --- |
| `failover-pairs` | 1.26 | 9.0 |
| `second-hosts` | 1.93 | 4.1 |
| `partitions` | 3.15 | |
| `random-faults` | 1.78 | |
| `fork` | 1.19 | |

72 idle validators of 5a69bec9 upgraded in six groups, 14 s apart, and finalized at least 7 blocks in each interval. Connections that were no longer needed closed 64 slots after the switch, at the cost of no view.

A leader probed a paused primary only at its next tick, because the standby's notice precedes its new role. It now probes at that role. In 40 simulated takeovers the median fell from 6.1 to 6.0 s, and the longest from 8.4 to 7.0 s.
A second run of `failover-pairs`, with this and later changes, had a longest takeover of 6.8 s and a gap of 1.93 slots.

2,500 seeds of `TestRandomFaults`, a third of them with a degree of 2, had one failure, in a full mesh, from the simulator's slow digest store. 260 seeds of `TestRandomSparseFaults` and 40 of `TestRandomSparseForks` passed.

## Open

- Of about 250 further sparse seeds, with the links of 7 validators, four failed. One of them lost finality on links of 2 Mbit/s after a partition, while most messages were repairs. It was not traced. With such links, partitions, bursts and restarts, 40 seeds passed in each design.
- The nodes of a returning site choose one owner per piece of a block among their connected peers. They now have different lists, so more copies cross between sites.
- A node of version 4 dials all peers at once again. A common restart of a large network is slower until it has upgraded.

## An early `active` state remains

`640/power-cut-with-absent-persistent.toml` ran three times on each of two commits, alternately, on a 32-core machine that ran nothing else. **All six runs failed.**

| Commit | Longest gap with a quorum, slots (limit 4) | Time that the host withheld, CPU seconds | Runs with a node that was `active` 22 to 30 blocks behind |
| --- | --- | --- | --- |
| 0568fe38 | **5.01**, 3.17, 1.68 | 990, 555, 16 | 2 |
| 560a5077 | 2.62, 1.97, 2.25 | 401, 9, 155 | 3 |

The gaps follow the withheld time, so they do not rank the commits. The early state does not follow it. It appeared 175 to 178 s into the run each time, and the rule that every start needs a quorum's heights
was meant to remove it. The estimate of that quorum was one of [two causes](active-before-catch-up.md).
