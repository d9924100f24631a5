# Vote checks prolonged a stall

**Found by** `TestRandomFaults`, seed 14242 at c36c956: no finality for 4.2 slots on 2 Mbit/s links.

**Cause.** A block started the checks of a flood of stray votes, up to 8 MB per node. A stall started no further check, but each response still triggered the next request.
The links stayed full, probes became overdue, and relayed copies added to the load. Views failed until the checks had ended.

**Fix.** Requests pause one slot after the last block, until the next. A node that is halted or far behind still continues in each slot. The same gap is now 1.8 slots.

**Test.** `TestVoteChecksPauseWhileFinalityIsOverdue`.

**Cost.** Slow links compare fewer votes per block, because the checks no longer get more time by delaying blocks. Under that test's flood, without dropped messages, the longest gap of
8 seeds fell from 8.3 s to 5.0 s. So the checks still delay blocks on such links.
