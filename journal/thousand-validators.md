# 60,000 transfers/s on 1,000 validators

## Problem

The target is a p99 of 3 s for 3 minutes, with 10 million accounts. It is not met: the rate is sustained with no missed
slot, and p99 is 4.4 to 4.5 s.

All runs: 250 virtual machines with 4 AMD EPYC cores, four validators each, default settings. A user-space tunnel on each
machine carries the traffic and took a fifth of a core on the one sampled. Each version ran once, because a run costs about
100 core-hours. So the gains below are not separated from the variation between runs.

## Attempts

| Commit | Change | p50 (ms) | p99 (ms), range over load shards |
| --- | --- | --- | --- |
| 9d19ed3 | Rehearsal: 160 validators on 40 such machines, 40 s | 1,269 to 1,283 | 2,511 to 2,575 |
| 69db60b | 1,000 validators | 6,011 to 7,811 | 11,977 to 14,748 |
| c8bf3c3 | The leader's stages overlap | 2,270 to 2,301 | 7,865 to 8,549 |
| 601dc41 | Empty segments do not wait for execution | 1,702 to 1,710 | 4,423 to 4,505 |

The wrong guess was that the rehearsal had headroom, because validators used under half a core. Only the leader
matters. It took a cut, verified it, executed it and sent it, one step after another, between thousands of forwarding
messages. Blocks held 21,000 to 200,000 transfers where 120,000 were due, and the first ones already fell short. With no
spare capacity, every weak block left a backlog for minutes.

Signature checks now have their own lane, and two cuts are in flight. Most blocks then held all that was due. The
two smallest that were examined (14,000 and 32,000 transfers) followed a view change in mid-slot, which discards all
that the leader has built. The sign of life was an empty cut, which queued behind execution, so half a second of stall in that
lane was enough. Some machines spent 43 to 64% of their time in the kernel, probably on first-touch page faults. The event loop now sends the empty segment.

## What remains

In the last run p99 was 2,904, 5,032 and 2,745 ms in the three minutes (one shard). The profile below was taken on 13
machines during the second minute, and a state snapshot was written within it. All validators write theirs at the same
height, so snapshots are the first suspect. That was not tested.

A validator used 6.2 to 7.6 µs per transfer over the run and at most 1.2 GiB (four machines sampled). During the profile
it used 47% of a core:

| Part | Share |
| --- | --- |
| Transfer signatures | 32% |
| Writing blocks | 12% |
| Event loop: segment hashes, signatures and forwarding | 11% |
| Parsing and execution | 9% |
| History index | 9% |
| Writing the snapshot | 7% |
| Reading from peers | 5% |
| State root | 4% |

So one core follows about 130,000/s. A leader has only 1.5 s of each slot, because finality takes 0.3 to 0.5 s, and
it does more per transfer. That leaves little margin at 60,000/s on a machine that is twice as slow as the median.

Untried: forwarding to the next leader and verifying during the vote rounds, which would give it the whole slot;
spreading snapshot writes over their interval; and bypassing the page cache for block writes.
