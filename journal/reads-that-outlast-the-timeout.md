# An inbox page and a search never finished

**Found by** an independent tester, with gateways 80 ms from their node. Each repeat got 503 or 202 again:

| Request | Cause |
| --- | --- |
| An inbox page in ISO 20022 with 4,096 returns | Each message reads the event of its payment. 1,000 took 21 s, and the timeout is 30 s. |
| The same with holds that have ended | The first event of each block was read after that of the previous one. |
| A status request that searches payments in 800 blocks, with `--timeout 8s` | Details cost a request per block, and only the number of events was bounded. |

**Fix.** The work of a request is bounded by what it costs, and not only by its number of events.
A page ends once its messages quote 256 earlier events, and reads those concurrently.
A search starts no page after half of the timeout. It then ends as it does after 100,000 events, with the time from which to continue.

**Tests.** `TestInboxPageQuotesABoundedNumberOfPayments`, `TestInboxReadsTheFirstEventsOfEndedHoldsConcurrently`, `TestSlowSearchEndsAsIncomplete`.

**Cost.** A backlog of returns or recalls takes more pages.
