# The simulator charged stray votes to the execution of blocks

**Found by** the simulator, in a run with 0.02 cores per host, when an unrelated change moved its schedule.

**How it showed.** A faulty validator sent 600 KB of stray votes per second, within its budget. The recipient sealed and approved no block for 6 slots.

**Cause.** The model, not the node. It charged all bulk bytes to the next job that verifies or executes transfers, and blocks queued behind that job. A node handles votes and evidence only on the slasher's lanes.

**Fix.** Those bytes cost the same CPU time, on those lanes. No limit, deadline or seed changed.

**Test.** `TestFloodOfStrayVotesDoesNotDelayBlocksOnSlowCores` fails under the former model.
