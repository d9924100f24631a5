# A takeover in a non-transitive partition

## Problem

On an idle machine with 32 cores, `scenarios/640/failover-pairs.toml` passed twice at 5a69bec9, with gaps of 3.2 and 3.6 slots. At c5230ec8 it failed three times, with 7.4, 13.7 and 8.5 slots, and takeovers of 14 to 29 s.
No answer was wrong, and every transfer got its receipt.

## Two causes

The pairs hold 30% of the stake, and are cut from each other. Later the primaries reach only the west (40%), and the second hosts only the east (30%). West and east reach each other.

**Version 5 moves each key to the wrong instance.** A leader in the east cannot reach the primaries, so it registers the second hosts. Those reach 60%, so their views fail. The primaries, which reach 70%, become
candidates, and lead beside them until a leader in the west registers them again. Version 4 kept the primaries. With 128 real validators and debug logs:

| Time, s | Event |
| --- | --- |
| 33 | All 11 second hosts are registered, and the era ends. |
| 38 to 39 | A second host leads, and its view fails. |
| 41 to 45 | Both instances of the next leader propose, and the view lasts until its full timeout. |
| 45 | The next block is final, after a gap of 4.3 slots. |

In the simulator, that partition ends two or three eras. Each era draws new leaders, which all validators must dial.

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
| A standby probes its primary through relays, and stays a standby while that answers | It would prevent both the candidacy and the eras. Envelopes cannot yet go to the own key, and a primary that reaches no quorum must then say so. | Not built; the most promising |

This is open, as part of the known issue on CPU time.
