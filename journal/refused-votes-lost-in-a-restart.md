# Two refused votes never met after both nodes restarted

**Found by** a review of the fix for [votes beyond the quotas](votes-beyond-the-quotas.md).

**Symptom.** Two nodes answered `vote_quota_exceeded` to the halves of a double vote, and restarted before the next block. No penalty followed.

**Cause.** Both votes were in the logs, but only memory held that peers still had to compare them.

**Fix.** `slasher/checks.log` gets each such vote and its sender before the answer, and so does a peer's copy beyond the quotas. A start resumes those checks. The file is rewritten once most have ended,
so the limits of the queues bound it. A check now lasts 256 slots as well as 256 blocks, since a sync after the restart would use up the blocks at once.

**Cost.** A second fsync for each batch of up to 16 votes that has a refused one.

**What remains.** Evidence that arrives after the payout's block is justified.

**Tests.** `TestRestartKeepsTheCheckOfVotesBeyondTheQuotas`, which was an expected failure, and `TestCheckLogKeepsOnlyRunningChecks`.
