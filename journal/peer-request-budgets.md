# Some requests of peers had no budget of CPU time

**Found by** reading each handler for issue 53. No run on real processes has shown it.

| Requests | Runs on | Budget of CPU time before |
| --- | --- | --- |
| Sync, eras, steps, snapshots, stored pieces, archive | A lane | A third of it |
| Lookups, attestations, forks | A lane | The lane, or a part while the node refuses clients |
| Vote checks | The slasher's lane | Its own |
| Frontiers | A lane | **None** |
| Repairs, candidates, pieces of candidates | The event loop | **None** |

All but vote checks pass the resolver's queues and its limits on bytes. Messages that are no requests have the sender's message budget.

**Cause.** The resolver charged only the jobs of `RespondFromLane`. A piece of a candidate is compressed on the loop, and is charged by its compressed size.

**Fix.** The resolver charges the time of every handler, so that all together get a third of the loop, with a burst of a sixth of a slot. Frontiers use `RespondFromLane`.

**Rejected.** Charging each message's wall time to its sender. On a starved node that would pause the reading of an honest leader.

**Cost.** A node that spends over a third of its loop on responses delays the next by up to an eighth of a slot.

**Test.** `TestHandlersTakeABoundedShareOfTheLoop`.
