# Seeds with failovers

`TestRandomFailovers` draws takeovers, returning primaries, restores, changes of store and true confirmations together ([simulator.md](../docs/simulator.md#random-runs)).
The earlier runs counted every pair as faulty, so they never had enough pairs for the forks of [pairs-in-a-mass-restart.md](pairs-in-a-mass-restart.md). A seed holds for one commit.

## Without the fixes

Seeds 100000 to 100999 at 54e1cdcd:

| Removed | Seeds with a fork |
| --- | --- |
| The partner's approval, so that only marked standbys abstain, as in version 5. Some of these forks have no restore. | 48 |
| The partner's approval for registered hosts only | 21 |
| The refusal of a confirmation beside an unreachable store | 11 |

A first version found no fork of the second kind in 350 seeds. Its restores kept the home's checkpoint, which showed the later blocks. The script for that case had the same mistake, and its mutant survived.

## With the fixes

No seed had conflicting permits or votes, a fork or a false penalty.

| Test | Code | Seeds | Failing |
| --- | --- | --- | --- |
| `TestRandomFailovers` | b2ca1d13 | 3,000 from 0 | 1724, 2423 |
| `TestRandomFailovers` | Shortly before 49f0812a | 5,700 from 0 | 1135, 1273, 1401, 3043, 3973 |
| `TestRandomFailovers` | 54e1cdcd | 23,100 from 100000 | 100103, 103669, 114216, 115253, 117923, 117974, 118429, 119200, 120362, 120486, 120726, 121285, 121363, 121491 |
| `TestRandomFaults` | b2ca1d13 | 2,000 from 2000000 | 2000925 |
| `TestRandomFaults` | 54e1cdcd | 3,350 from 3000000 | None |

| Seeds | Property | Cause |
| --- | --- | --- |
| 1135, 1273, 1401, 3043, and the 11 from 100103 that have no row below | 4 slots | [Partly fixed](long-limits-for-a-failed-view.md). One view stays open for about 6 slots, although it can no longer get a permit. None exceeded the promised 8 slots. |
| 1724 | Catching up | [Fixed](displaced-primary-beside-its-standby.md). |
| 2423 | Catching up | The scenario started a disabled host while its partner's confirmation was in force, which made that false. It now waits, and so does the manual. |
| 3973 | An incarnation ends only by a fault | The check. A copy of the partner's disk had swapped its digest, and had then left their shared store. |
| 119200 | The same | Not traced. The host's store was slow and then down, which may end an incarnation. |
| 115253, 118429 | 4 slots | The check. In the first, the host's tmpfs was down, so it rightly refused a confirmation. The second repeats its confirmations in the same way. |
| 2000925 | Convergence | The check, which is corrected. It counted an archive node that had exited as a source of IDs. |
| 501093, the only failure of 2,500 from 500000 at e93a24d4 | 4 slots | Open. After a power cut and a takeover, a leader proposed an ordinary permit that needed the candidate. The gap was 4.4 slots. |
| 601701, one of two failures of 3,000 from 600000 at 58ccb94a | 4 slots | Open, like 1273. |
| 601788, the other | Approvals | Apparently the check, which reads the signer's ID after the event. A resumed host ran several queued requests at one instant beside a store that was down. Its next start still had the registered incarnation. |

## The cost in availability

| Measure | Version 5's rule | Both hosts approve |
| --- | --- | --- |
| Seeds of 1,000 with a required wait of 4 slots | 417 | 472 |
| Seeds of 1,000 that end waiting for an operator | 142 | 162 |

Both columns use the monitor's present table, which calls version 5's wait for two marked hosts a stall. It had 73 seeds with a stall, which the first column omits, and 48 with a fork.
These runs restore or stop far more hosts than an outage does.

With 10 validators, 80 ms between hosts and 80% of the stake rebooted, the first block came after 1.25 s without pairs, and 1.41 s with pairs on 30% (medians of 20 seeds; at most 2.7 and 2.8 s).
On real processes, `scenarios/long/power-cut-with-pairs.toml` had no gap above 1.05 slots with a quorum, and needed no operator.

Five validators of 6412435f, with one listed and one unlisted pair, upgraded one host at a time under 300 transfers/s. With 1 s slots, no gap after an upgrade exceeded 1.1 s.
Two mass restarts among mixed releases, and one after the upgrade, took 1.4 to 2.0 s.
