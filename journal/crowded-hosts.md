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

On an idle machine with AVX2, in alternating runs, bd64f84 had gaps of 4.85, 4.33 and 5.32 slots, a p99 of 37.0, 37.7 and 34.6 s, and took 7,700 to 8,100 core-seconds. c37e85f had
2.05, 2.39 and 1.96 slots, 24.0, 23.8 and 23.3 s, and 6,000 to 6,200 core-seconds.

In the table's last run, after the starts of the 200 largest validators: the restored half had replayed 43 blocks at 9.3 s, the first block was final at 11.7 s, and the backlog at 14.6 s. After the starts
of all 640: the first query ended at 5.6 s, the first block at 7.0 s, and the backlog at 9.6 s. The machine is saturated until the first block, mostly by handshakes.

The estimate in [staged-dials.md](staged-dials.md#the-least-work), that a restart needs 18 s, was too high: it took the costs of messages and of the backlog as given.

## A partition that leaves a bare quorum

The whole `random-faults.toml` then failed once in 608 s, with 5.86 slots. A partition had taken 30% of the stake, 60 further validators had restarted, and the partition ended during their recovery.
A scenario with only that sequence, two or three times in a run, showed two causes.

- **Nearly every connected validator must time out,** so the one that knows least decides. Only a leader probes all validators. The others took the silent 30% for healthy, and waited 3 to 4.5 s
  in views that the restarted validators skip. Each silent leader also raised the limits, faster than the silence of the next one grew.
- **The end of a partition saturates the machine for 4 s.** Of 135 core-seconds, the lab's proxies took 28, and no other part over 11. Most messages were the isolated nodes' probes
  and their answers: 250,000, and 150,000 after the change below.

| Version | Longest gap with a quorum, slots; one run each |
| --- | --- |
| Before | 3.73 |
| No probes for a distance that the transport has measured (429d3e2) | 8.31 |
| A leader without a quorum tells all, a silent leader raises no limit, and an isolated node probes slowly (1445de8) | 2.34 |
| Also, the next eight leaders of a crowded host lower their nice value by 10 (678b13e) | 1.90 |

The first two rows differ by the drawn leaders and by other work on the machine, not by that change. The last was removed: it needs a privilege, and its gain is within that noise.
With 1445de8, the whole scenario still failed at the same partition's end, now with 4.30 slots, on an otherwise idle machine. Its older chain makes the erased validators fetch a snapshot,
which the short scenario lacks. The higher priority was not tried there.
Not built: a backoff for failed relay searches (an estimated 3 core-seconds), and joining a third of the stake's timeouts, which needs a new message.

## Idle CPU time and a returning site

Alternating runs on an idle 32-core machine with AVX2.

| Figure | bd64f84 | 9558f41 |
| --- | --- | --- |
| CPU time per validator at one transfer per second among 64, ms/s | 17.0, 16.0, 17.4 | 16.5, 17.0, 17.7 |
| Among 640 | 18.8, 17.6, 17.9 | 15.2, 15.8, 16.2 |
| `wan/crowded.toml`: p99 during the cut, s | 2.73, 2.68, 5.35 | 2.67, 2.66, 5.56 |
| In the 10 s after the return | 2.76, 2.75, 2.89 | 2.81, 2.94, 2.80 |
| The site's catch-up, s | 26.8, 15.1, 20.0 | 14.6, 13.9, 18.5 |

## What failed

- **A late timer as the only sign of a crowded host.** The kernel's scheduler wakes an idle process promptly, and starves only a busy one. So the followers saw no lag, and
  replaced a starved leader. The host's count of runnable threads is the second signal.
- **`SCHED_IDLE` to shield a benchmark.** With automatic scheduler groups it applies only within a session. Early comparisons were void for that reason.
- **Noise instead of TLS** would save an estimated fifth of a restart's CPU time. It was again not built, since it needs a security review.
