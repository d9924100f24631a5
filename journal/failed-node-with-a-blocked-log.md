# A failed node did not exit while its log reader was blocked

**Found by** an independent test of the operator's tools, which saw it once.

**How it showed.** After a failed write, the process stayed, so no supervisor would restart it.

**Cause.** Log records go through a queue, but the final error was written directly to the full pipe.

**Fix.** `marrow node` abandons each line of that error after one second. The cost is the loss of that line.

**Test.** `TestFailedNodeExitsWithAFullLogPipe`.
