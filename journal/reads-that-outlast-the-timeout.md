# An inbox page and a search never finished

**Found by** an independent tester, with gateways 80 ms from their node. Each repeat got 503 or 202 again:

| Request | Cause |
| --- | --- |
| An inbox page with 480 holds, each in its own block | The proofs of the details took 12 s, after which no node had the proof of the page's count. That lasts 16 blocks, here of 200 ms. |
| An inbox page in ISO 20022 with 4,096 returns | Each message reads the event of its payment. 1,000 took 21 s, and the timeout is 30 s. |
| The same with holds that have ended | The first event of each block was read after that of the previous one. |
| A status request that searches payments in 800 blocks, with `--timeout 8s` | Details cost a request per block, and only the number of events was bounded. |

**Fix.** The work of a request is bounded by what it costs, and not only by its number of events.
The client ends a page of events after 256 blocks with details, and checks the count before it proves the events.
An inbox page ends once its messages quote 256 earlier events, and reads those concurrently.
A search starts no page after half of the timeout. It then ends as it does after 100,000 events, with the time from which to continue.

**Tests.** `TestPageOfEventsProvesDetailsInABoundedNumberOfBlocks`, `TestSlowProofsOfEventsDoNotOutdateTheirCount`, `TestInboxPageQuotesABoundedNumberOfPayments`, `TestInboxReadsTheFirstEventsOfEndedHoldsConcurrently`, `TestSlowSearchEndsAsIncomplete`.

**Cost.** A backlog takes more pages: 1,024 recalls took 25 s in place of 18, on crowded cores. The 480 holds take 15 s, and 5,120 returns 117 s, with at most 11 s per page.
A search that ends early does not see an older payment with the same references.
