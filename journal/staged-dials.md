# Staged dials

## Problem

`scenarios/640/power-cut.toml` failed on 32 cores. A profile of the whole machine, over the 38 s after all 640 restarted, had 1,090 core-seconds and no single peak:

| Work | Core-seconds |
| --- | --- |
| Handshakes (TLS 256, of which 143 in public-key operations) and TCP connects | 390 |
| Sending and reading messages, at about 55 µs each | 190 |
| Starting the processes | 85 |
| Garbage collection | 60 |
| The dialer's and the liveness monitor's passes over all peers | 78 |

Ordinary operation at 500 transfers/s took 19 of the 32 cores.

## The least work

Rule 12 needs replies from two thirds of the stake, which the 150 largest validators hold. That takes 85,000 of the 204,480 connections, at 1.8 ms each with TLS.
With the starts (110), the backlog (130), recovery messages (90), consensus (60) and the lab (50), it is about 590 core-seconds, or 18 s.
After an 8 s outage, a p99 of 20 s leaves 14 s. So fewer connections alone cannot reach it.

## Design

Every node dials the hubs (70% of the stake, 165 of 640) and the next 8 leaders at once, and the others later, five per second. That replaced the latency-based
concurrency limit, dial spacing, its slow start and its switch. Spacing of up to 0.5 s for each of 150 peers is the likely reason why a restarted validator once took 41 s to become active.

A shortened `power-cut`, in which 200 small validators and then all reboot, on 32 cores with AVX2; alternating runs:

| Commit | Longest gap with a quorum, slots | From quorum to finality, slots | p99 |
| --- | --- | --- | --- |
| 469af79 | 10.46, 7.38, 6.40 | 10.46, 7.38, 6.40 | No receipt for 9 to 64% |
| 841bbfc | 11.25, 3.44, 3.63 | 4.26, 2.29, 1.86 | No receipt for 78%, 33 s, 41 s |

In the first run of 841bbfc, the host withheld 13% of the CPU time. The changes were not timed separately. These parts came from failures:

- **Batch trees assume a full mesh.** A validator that still dials says so, is no relay, and gets hubs as parents.
- **Background dials took 7 cores** while the backlog was settled. They now wait 20 slots, and the peers of a lost validator wait longer than it does.
- **A timer cannot widen a query by its age.** On a crowded host a healthy query takes 10 s. It widens when hubs stop answering, and early only if a quorum is still possible.
- **On 640 one-core validators at 12,000/s, deferral made a kill of all slower:** the p99 rose from 6.9 to 13.5 s, with other changes in between. Hubs took 1 to 6 s for their second query,
  probably because they alone relayed the backlog. A node that reaches a restarted quorum within 1.5 slots now defers nothing. That was not measured.

## Tried or considered

| Option | Result |
| --- | --- |
| Space a small validator's handshakes by their CPU delay, up to 50 ms, while hubs finalize (e00bf9c) | With all three faults in 98 s, gaps of 4.88, 3.68 and 4.38 slots, against 4.50, 4.47 and 3.48 without. Removed. |
| Noise instead of TLS | An estimated 0.7 ms per connection, or 3 s of a restart. Not built: it would not reach the target, and needs a security review. |
| Queries to a subset, or replies without known proofs | An estimated 10 and 16 core-seconds, for a change to rule 11. Not built. |
| No subgroup check of registered BLS keys | Up to 24 core-seconds. Not built. |

## Result

[crowded-hosts.md](crowded-hosts.md) continues from here. With staged dials alone, the unchanged `scenarios/640/power-cut.toml` failed its limit of 4 slots on 32 cores with AVX2. Every transfer got its receipt. Alternating runs:

| Deferral | Longest gap with a quorum, slots | From quorum to finality, slots | p99, s |
| --- | --- | --- | --- |
| 12 slots (4eecccf) | 5.84, 4.61, 4.85 | 3.71, 2.99, 3.58 | 43, 39, 46 |
| 20 slots (fe5464a) | 4.79, 4.65, 5.46 | 3.30, 3.38, 3.36 | 41, 43, 38 |

The longer deferral shows no gain. Its failing gaps all follow the first block after an outage. That phase was not profiled at this commit. Clients are then admitted,
so every validator verifies the backlog at once, while the small ones run their second queries and rebuild their history indexes. In other runs, the starts of the 200 small
validators cost a view, and the next block took over 4 s.

`scenarios/256/power-cut.toml` passed on 14 cores with IFMA, with a gap of 1.75 slots. A shortened `random-faults` saturated 32 cores and had gaps of up to 10.8 slots, while
CPU delay still caused relaying and repairs. It was not repeated after those were fixed.

## Smaller changes

- A start validated the genesis twice, and grew a buffer for each of ten genesis hashes: 15 core-seconds.
- A start replayed up to 400,000 transfers, even for a state of 64,000 accounts. The threshold for a snapshot now follows the account count.
- The liveness monitor visits a sample of the busy connections, and heartbeats are two minutes apart. At one transfer per second, a validator takes 13.4 ms of CPU time per second
  among 64, and 18.0 ms among 640 (one run on 14 cores).
- A stalled connection is not redialed while as many others have recently resumed, and not replaced if the new one's round trip shows a queue.
