# A replaced primary confirmed an old block if its standby had been stopped

**Found by** an independent test of [the fix for standbys](standby-of-a-large-key-serves-old-balances.md). A site with 40% of the stake was cut off, and the stopped second host of one of its validators was started and took over.
Both nodes of the site served the old balance as current, without a limit.

**Cause.** Only a key with a recent standby needed two answering hosts to confirm a block. A registered second address did not count.

**Fix.** It does now. A second host that is neither registered nor seen is unknown to every node, so its primary still counts.

**Cost.** In a stall, a single host with several addresses confirms nothing, so reads can need `--stale`.

**Test.** `TestHeightClaimOfARegisteredPairNeedsItsStoppedStandby` fails without the fix.
