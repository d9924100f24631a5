# Two conflicting old aggregates were stored, and the offenders paid out

**Found by** a tester of version 5 (`slashing/old-aggregates-are-not-compared`). With the archive nodes down, a pruning node answered `stored` twice.

**Cause.** The node did not index an aggregate of several signers for a pruned round. It might be an old certificate, which anybody can show again, at one entry per signer.

**Fix.** Every such aggregate is logged and indexed, also beyond the quotas. One with over 8 signers gets a single entry among the certified links, unless it conflicts with one of those.
A bounded table in memory was the other option, but a flood or a restart would have emptied it.

**Cost.** Whoever shows all old certificates again can grow a pruning node's vote log to that of an archive node. Each took a record in `pending.log` and a place in a block before, too.
Nine Byzantine keys can sign an old link that conflicts with many certificates, and those then take an entry per signer if they are shown. So does a rebuild of the index.

**Tests.** `TestExpiredAggregatesAreComparedAlsoAfterARestartAndAnExpiry`. `TestExpiredCertificatesWaitForABlockAndUseNoEntryPerSignerOrQuota` had required that the log does not grow, and now requires one record per link.
