# A replaced primary confirmed an old block if its standby had been stopped

**Found by** an independent test of [the fix for standbys](standby-of-a-large-key-serves-old-balances.md). A site with 40% of the stake was cut off, and the stopped second host of one of its validators was started and took over.
Both nodes of the site served the old balance as current, without a limit.

**Cause.** Only a key with a recent standby needed two answering hosts to confirm a block. A registered second address did not count.

**Fix.** Each registered address needs an answering host. The first version required two whatever their number, and another independent test showed the same wrong answer with three.

**Open.** A second host that is neither registered nor seen is unknown to the cut-off site, whose messages equal those of a stall. Refusing there would refuse every read in every stall.
`TestPrimaryThatAnUnregisteredHostHasReplacedConfirmsNoBlock` is the expected failure.

**Cost.** In a stall, a single host with several addresses confirms nothing, so reads can need `--stale`.

**Test.** `TestHeightClaimOfARegisteredPairNeedsItsStoppedStandby` fails without the fix, and `TestHeightClaimNeedsAnInstanceForEachAddress` covers three hosts.
