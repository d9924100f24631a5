# A peer acknowledged a copy of evidence before its fsync

**Found by** an independent test that checked its record of requests against the promises.

**How it showed.** A node answered `convicted`. All nodes were killed at once, and only that node was restored. No node had the evidence, and the offenders kept their deposits.

**Cause.** The records travel in a message of their own, and the copy request after them has no vote to wait for. The recipient responded while the records were still unverified.
A group of requests with over 256 records also copied only the first 256.

**Fix.** The recipient notes the offenders of each peer's records, and responds only once its durable evidence convicts them. Unlike votes, evidence has no early response behind a backlog. The sender uses as many messages as it needs.

**Cost.** `convicted` waits for a peer's signature checks and fsync. If no peer finishes them within 2 slots, the answer is `not_ready`, and a retry succeeds. A recipient of an earlier release still responds early.

**Test.** `TestConvictionSurvivesACommonPowerLossAndARestore`.
