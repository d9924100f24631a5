# A takeover in a non-transitive partition

## Problem

On an idle machine with 32 cores, `scenarios/640/failover-pairs.toml` passed twice at 5a69bec9, with gaps of 3.2 and 3.6 slots. At c5230ec8 it failed three times, with 7.4, 13.7 and 8.5 slots, and takeovers of 14 to 29 s.
No answer was wrong, and every transfer got its receipt.

## Two causes

The pairs hold 30% of the stake, and are cut from each other. Later the primaries reach only the west (40%), and the second hosts only the east (30%). West and east reach each other.

**Version 5 moved each key to the wrong instance.** A leader in the east cannot reach the primaries, so it registered the second hosts. Those reach 60%, so their views failed. The primaries, which reach 70%, became
candidates, and led beside them until a leader in the west registered them again. Version 4 kept the primaries. With 128 real validators and debug logs:

| Time, s | Event |
| --- | --- |
| 33 | All 11 second hosts are registered, and the era ends. |
| 38 to 39 | A second host leads, and its view fails. |
| 41 to 45 | Both instances of the next leader propose, and the view lasts until its full timeout. |
| 45 | The next block is final, after a gap of 4.3 slots. |

In the simulator, that partition ended two or three eras. Each era draws new leaders, which all validators must dial.

**Version 5 also needs more of the machine,** which version 4 nearly filled with 640 validators. These are from one run each of the whole scenario with 128, beside other work, which was heavier during version 5's.

| | 5a69bec9 | a80275b6 |
| --- | --- | --- |
| CPU time of the nodes, samples | 45,800 | 51,200, of which attestations take 3% and dials and handshakes under 5% |
| CPU time of the lab, samples | 4,900 | 6,800 |
| Sent by the median node, MB | 11.3 | 16.2 |

Beyond its capacity, such a network [nearly halts](short-of-cpu-time.md#far-below-a-core-the-network-does-nearly-halt), which explains the repeated stalls.

## Options

| Option | Result | Kept |
| --- | --- | --- |
| While others finalize, a former standby requests its registration only if it reaches a quorum | In one simulated run, 2 of 9 keys moved instead of all, but as many eras ended. It learns of silent peers too late, and a stale silence could delay a real takeover. | No |
| It refrains while permits have its key's registered approval | It gets only the permits of the east, which lack that. | Not built |
| It probes its primary through a relay | No validator reaches both, so that takes two relays. | Not built |
| Leaders skip a key whose registered approval is in a recent permit | A permit has only the fastest two thirds, and every real takeover would wait for two more blocks. | Not built |
| **The next three leaders probe the key through six relays, and skip its marked standby while an active instance answers that it reaches a quorum.** | Below | Yes |

A leader in the east reaches the west, so one relay suffices. Only an answer prevents a registration, so a takeover from a dead primary waits for nothing. If the primary fails while it is cut from its standby, its last answer
counts for up to 1.5 slots. The answer changes no route, and leaders were always free to omit a registration, so safety is not affected. A stall does not lift the rule, because a registration needs a permit anyway.

The probe costs one signature per key, leader and slot, and six verifications at the relays. The presence had an unused bit from version 4, which now says that its sender reaches no quorum.

| Run | Before | After |
| --- | --- | --- |
| 10 simulated validators, 16 slots of the partition, three seeds | 5, 2 and 3 eras | None |
| 128 simulated validators | 3 eras | None |
| 128 real validators, the first 52 s, one run each beside other work, which was lighter in the second | A gap of 4.34 slots, p99 12.1 s | 1.07 slots, 4.6 s |

With 640 on an idle machine, alternately, **the scenario still fails all three times**, but no longer collapses. The host withheld more time from the first two runs of c5230ec8, which may explain a part of that.

| 640 validators | c5230ec8 | 1d295c68 |
| --- | --- | --- |
| Longest gap with a quorum, slots (limit 4) | 25.3, 18.8, 2.72 | 8.82, 4.03, 3.96 |
| Longest takeover, s (limit 10) | 28.8, 28.0, 10.7 | 17.5, 12.2, 11.3 |
| Transfers without a receipt, of 68,000 | 33,742, 39,209, 0 | 0 |

The remaining stalls come when the 49 killed primaries start again, and the late takeovers follow the pause of the second hosts 8 s later. They were not traced.

A second host that has never seen its primary is not marked, and is registered as before. Probing for every unmarked candidate would add to each common reboot.
