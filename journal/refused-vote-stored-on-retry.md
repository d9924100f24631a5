# A refused vote was `stored` on a retry, and never queued

**Found by** an independent test of the slashing fixes. Indexing refused votes had introduced it.

**How it showed.** Two nodes answered `vote_quota_exceeded` to the halves of a double vote, and `stored` to the retries. After a restart of both, with intact disks,
the offender was paid out.

**Cause.** A vote that added no signer to the index returned before the quota and the queue. The index does not tell a refused vote from a queued or recorded one.

**Fix.** A client's vote passes the quotas again for each signer that is not queued, not in a recent block, and not in a logged aggregate with a permit. It is then
queued or refused. Without the last exception, anyone could fill the queues with the chain's own certificates. Storing each refusal was rejected: it needs a new
file format, and unbounded memory.

**Cost.** A stray vote that a block recorded before a restart, or more than 512 links ago, can be recorded again if a client repeats it, and counts against its quota.

**Tests.** `TestRepeatOfARefusedVoteIsRefusedOrQueued`. `TestRepeatOfAStoredVoteUsesNoQuota` and `TestRepeatOfACertificateIsNotQueued` guard the exceptions.
