# Streams of final outcomes stopped finality

**Found by** a tester of version 5 (`limits/final-outcome-streams-stall-finality`). With 500 streams of one payer on a two-core validator that the quorum needed, no block became final for 18 s.

**Cause.** Each stream read, proved and encoded every outcome by itself, without a worker, so 500 runnable goroutines competed with the event loop. The stream of votes and the shared chunks of entry streams took no worker either.
A worker's lease also ended after 100 ms of wall time, so a node that lacked CPU time admitted more and more readers.

**Fix.** Every stream encodes its events under `acquireWorker`, which yields to consensus. Final outcomes use the entry streams' loop: the last 4 blocks are encoded once for each payer, and older ones are bulk reads.
Reads at the tip have workers of their own, so they never queue behind downloads. A lease is renewed while as many goroutines wait for a core as the process has cores.

**Other routes.** 500 clients repeated one request against a two-core validator that the quorum needed, at 4,000 transfers/s. The longest gaps were 2.8 s for pages of 50,000 balances,
2.1 s for raw blocks and 2.0 s for votes. Lookups of 1,024 IDs gave 10.6 s, so a lookup with a body of 1 KiB or more is now a bulk read.

**Cost.** Large lookups queue with statements and entry pages. Each event repeats the encoding of its block's finality proof. On a saturated node, a reader that waits for an archive keeps its worker.

**Tests.** `TestEveryStreamYieldsToConsensus`, `TestOnlyLargeLookupsYieldToConsensus`, `TestLiveReadsDoNotQueueBehindBulkReads`, `TestLeaseDoesNotExpireWhileItIsRenewed`.
