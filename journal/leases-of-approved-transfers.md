# The leases of approved transfers caused timeouts

**Found by** an independent test of leases. Both were regressions of [the lease of every transfer](transfer-without-a-lease.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Of 320 parallel `tx submit` with approvals, 145 exited with 3. Now all settle. | A member has 16 transactions with approvals per block. Each payment took three, and shared its timeout with its lease. | A receipt for the lease's ID restarts the timeout. A settled file with approvals sends no release, since its receipts end the lease. | `TestFinalLeaseRestartsTheTimeout`, `TestSettledApprovedFileSendsNoReleaseAndBlocksNoOtherFile` |
| After 1,000 approved transfers that the node had pruned, `pay` timed out at a round trip of 80 ms. Now it takes 33 s. | A node refuses a whole lookup for one pruned ID, and the bisection was sequential. | It has 32 concurrent requests, and each answer restarts the timeout. | `TestPrunedLeasesAreLookedUpConcurrently` |

**Cost.** Those 320 files take 80 s against 41 s without leases. On a node with under 7 days of history and no archive, a run that waits for leases still makes about 4 requests per pruned lease
whose deadline has not passed. By extrapolation, over about 5,000 at that round trip outlast the run's own lease, and it pays nothing.
`TestFileIsPaidAfterALookupOfPrunedLeasesOfFiveMinutes` is the expected failure.
