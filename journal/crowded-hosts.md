# Crowded hosts

## Problem

With [staged dials](staged-dials.md), `scenarios/640/power-cut.toml` still had gaps of 4.65 to 5.46 slots on 32 idle cores, and 8.99 beside other work. The failing gaps came
after the first block, not before it. So the restart's own work was no longer the cause, as had been assumed.

A profile of the whole machine showed 17.3 busy cores without any fault, and a second effect: the nodes took their wait for a core for a property of the network, and
answered with more work.

| Finding | Change |
| --- | --- |
| BLS took 23% of the steady CPU time. Each decoding of a registered key repeated its subgroup check. | The check is part of the proof of possession (ce55a94). |
| Status reports took 10%, with a map entry per validator. Clients ask for them most when blocks are late. | A slice (550e847). A client probes less while all nodes are late (d65f6ca). |
| The Go runtime's monitor thread took 7%: it woke each millisecond while its process waited for a core. | A devnet with ten nodes per core sets a timer slack of 8 ms (4aad534). |
| Every broadcast allocated its tree. | Bitmaps (4953f2a). |
| Peers on the same host seemed distant, so nodes formed sites, relayed and repaired. | The kernel's lowest round trip seeds a peer's distance, and the loop's lag counts as congestion (a78cc4c). |
| In an overload, most messages were small batches from all 32 disseminators. | Rounds get longer with the number of disseminators in use (516313b). |
| The leader gets one process's share of a core, and spent it on probes, late votes and repeated timeouts. | Under congestion those wait (e82ad5e). |
| On real machines, the backlog and 7,100 small messages per node delayed the second recovery queries. | Fewer recipients and restarts (159220e). The backlog waits for the recovery (6219335). |
| A restored hub imported its first block 10 s after its start. Each of its events queued behind a step of hundreds of handshakes. | At most eight handshakes are runnable at a time. |
| All 640 wrote a snapshot at the same height, which stalled their one disk for 5 s. | A lagging node delays the write at random, by up to a quarter of the interval. |

## Figures

A run takes the whole machine for six minutes, so the changes were timed in groups, and the shares above are the only figures for single ones. All runs had IFMA, and
other work at idle priority.

| Version | Longest gap with a quorum, slots | p99, s |
| --- | --- | --- |
| bd64f84 | 8.99 | 27,097 transfers without a receipt |
| The first seven rows | 3.75 | 30.8 |
| All rows, and the [congestion windows](full-links.md) | 1.72 | 20.8 |

In the last run, after the starts of the 200 largest validators: the restored half had replayed 43 blocks at 9.3 s, the first block was final at 11.7 s, and the backlog at 14.6 s. After the starts
of all 640: the first query ended at 5.6 s, the first block at 7.0 s, and the backlog at 9.6 s. The machine is saturated until the first block, mostly by handshakes.

The estimate in [staged-dials.md](staged-dials.md#the-least-work), that a restart needs 18 s, was too high: it took the costs of messages and of the backlog as given.

## What failed

- **A late timer as the only sign of a crowded host.** The kernel's scheduler wakes an idle process promptly, and starves only a busy one. So the followers saw no lag, and
  replaced a starved leader. The host's count of runnable threads is the second signal.
- **`SCHED_IDLE` to shield a benchmark.** With automatic scheduler groups it applies only within a session. Early comparisons were void for that reason.
- **Noise instead of TLS** would save an estimated fifth of a restart's CPU time. It was again not built, since it needs a security review.
