# Readers of one route delayed everyone

**Found by** measuring each route for issue 53. 500 clients repeated its worst request for 8 s against a two-core validator that the quorum needed, with 1,024 members and 51 million accounts.
Another member read a balance and paid. Each row is one run on crowded cores, so only large differences count. An idle node answers in 2 ms, and settles within 2.0 s.

| Flooded route | One request, ms | The other's read, median ms: before | After | Its slowest payment, s: before | After |
| --- | --- | --- | --- | --- | --- |
| `/v1/outcomes`, 50 IDs | 8 | 2,025, one refusal | 18 | 6.4 | 2.2 |
| `/v1/outcomes`, 1,024 IDs | 78 | 2,003, two refusals | 13 | 2.0 | 2.3 |
| `/v1/members` | 7 | 539 | 8 | 5.7 | 2.1 |
| `/v1/genesis` | 8 | 369 | 3 | 4.9 | 2.0 |
| `/v1/balances`, 50,000 accounts | 111 | 352 | 79 | 4.8 | 2.7 |
| `/v1/members/M/outcome` | 28 | 309 | 6 | 4.6 | 2.0 |
| `/v1/balances`, one account 600,000 entries ago | 325 | 264 | 5 | 5.0 | 2.1 |
| Rewards; a member's balances; those at height 1 | 2; 33; 61 | 222; 192; 134 | 5; 6; 8 | 3.1; 3.2; 4.0 | 2.1; 2.1; 2.0 |
| A block; its proof; 256 blocks; 1,000 rejections | 2; 2; 46; 24 | 156; 79; 110; 104 | 5; 9; 3; 5 | 3.8; 2.8; 3.2; 4.0 | 2.6; 2.1; 2.1; 2.2 |
| The registry; validators; an old balance; the status | 9; 5; 2; 2 | 136; 127; 103; 34 | 6; 9; 8; 3 | 3.6; 4.3; 2.9; 2.4 | 2.1; 2.7; 2.3; 2.0 |
| Entries, open payments, excerpts, item proofs, raw blocks, statements, streams | 4 to 155 per page | 2 to 16 | 4 to 8 | 1.9 to 2.1 | 2.1 to 3.5 |
| Static: probes, the OpenAPI documents, the explorer | 1 to 3 | 4 to 37 | 7 to 49 | 2.0 to 2.3 | 2.1 to 4.6 |

The last two rows did not change, and show the noise: the machine's load was three times higher in the second run. Evidence, fork reports, eras, steps, penalties and proposals were not measured.

**Cause.** Only entry pages, streams and large lookups took a worker. The other routes ran up to 256 handlers at once, and shared their permits, so one route filled the queue of all.

**Fix.** `enterBudget` gives each request a permit and a worker of its route. Only probes and submissions are exempt. A request returns its worker when it writes or waits for a height.
Short reads have workers of their own, which do not wait for consensus. Only as many requests of a route queue for the workers as there are workers, so the routes take turns.

- The scan for old balances returns its worker every 32,768 entries, and ends when its client has left. So does a stream of incoming holds, which scanned all history in one step if it found none.
- One balance proof of 64 members had 74 MiB, and would have 2.4 GB with 100 million accounts. Several members may now have 1,048,576 accounts, and the client divides its request.
- Bodies are read before a worker is taken. With an immediate refusal, 500 uploaders still raised the other's read to 1,188 ms. That refusal now takes 2 s, like one after a queue.
- Huma encoded an OpenAPI document once for each of the first concurrent requests, in a data race. It is now encoded once.

**Cost.** Pages of balances, blocks, rejections, rewards and eras wait while validators vote. A route serves 16 pages at once, where several shared 32. Raw blocks now share the workers of statements: in one run of `bench-api --readers 48`, they read 42 MiB/s instead of 103.

**What remains.** Clients of the same route share its queue. The proof of one member has 24 bytes for each of its accounts, without a limit. A worker's lease still ends by wall time while a core is free,
because Go does not tell whether a goroutine computes or waits.

**Tests.** `TestEveryRouteNeedsAWorker` takes the routes from the OpenAPI document. Also `TestLongReadsYieldToConsensus`, `TestRoutesTakeTurnsAtTheWorkers`,
`TestBalanceProofOfSeveralLargeMembersIsDivided` and `TestSlowDownloadsBeyondTheMemoryLimitDoNotBlockBalanceProofs`, which was an expected failure.
