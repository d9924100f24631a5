# Vote checks filled narrow links

**Found by** seeds 1039741, 1045941, 1061149, 1061916 and 1068458 of `TestRandomFaults` ([fencing-seeds.md](fencing-seeds.md)), and by seeds 92, 107, 181 and 199 of `TestRandomSparseFaults`
once its links had their rates again. All nine have a flood of stray votes and links of 2 Mbit/s. Two of the sparse ones had no finality for over 8 slots.

**Cause.** Correct nodes multiplied the flood, in three ways. Each host sent up to 280 kB/s on a link of 250 kB/s.

| Traffic | Before | Now |
| --- | --- | --- |
| Vote checks, to all peers after each block | 256 votes per request, and up to 32,768 copies | The first step has 256 copies, and at least 12 per peer. Each further one doubles, if probes find the link's queue drained. The cap is unchanged. |
| Copies before a client's answer, to all peers | 255 votes per request | The same first step. A request doubles after an answer within an eighth of a slot, and otherwise halves. |
| Forwarding, from all nodes to two leaders in each view | 256 votes | 32, which a block records, or the oldest of each key if those are more |

In 1061149 three validators had a permit that the leader lacked. They do send it on entering the view, but the flood delayed it by over a second, beyond the leader's wait.
In 1068458 it kept a needed validator from fetching six blocks.

**Result.** With the links and the flood forced into the runs that have a Byzantine key, 7 of 15 sparse seeds missed a deadline before, and none after. 90 dense seeds passed either way.

**What failed.** Growing the checks by their own round trips passed those seeds, and failed `TestHalvesMeetDespiteAFloodAtEveryNode`: an answer also waits for the peer's index, so a restarted node
stayed at 17 votes per block on fast links. Pacing only the checks left the copies, which then took half of the link.

**Cost.** A link that takes over 175 ms for the first step compares 12 votes per block among 640 peers, instead of 51. A reporter's vote still waits only one turn per sender.
A request of 256 votes needs five round trips for its copies among 22 or more peers, and up to 22 beside slow ones. The start of a flood can still cost a view or two, though no slot.

**Test.** `TestFloodOfStrayVotesDelaysNoBlockOnNarrowLinks` has 3 blocks in 10 slots without the fix.
