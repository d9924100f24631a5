# Replaced primaries fork the ledger in a second partition

**Found by** a documented limit of [the rule for pairs](pairs-with-a-third.md).

**Symptom.** Two primaries with 40% of the stake were cut off, and their standbys took over. A validator with 32% then changed sides, and both sides finalized.

**Cause.** A primary stepped down only while validators were connected to both instances. That validator had seen the takeovers, but no longer reached the standbys.

**The attempt** is in the commit "Try to demote a primary whose takeover validators have seen". A validator remembered which `active` instance another had replaced, and told it when it connected again.
Among pairs with a third of the stake, an instance became a standby once over a sixth of the stake had said so. A takeover needs over half, and every quorum has over a sixth in common with that half.

**It failed on real processes.** The simulator's script passed, but registered pairs forked in one of two runs, and unregistered ones in their only run. The witness's connections need not open together.
The first primary is demoted, and can recover at once with the current state of the witness and of the second primary, 52% together. It can then do the same for the second. The script forks too if one connection opens a slot later.

**Left to try.** Replies would have to list the replaced instances, so that their claims of current state do not count. Witnesses would have to store that list, and a primary would have to learn of its unregistered standby.

**Test.** `TestFormerPrimariesDoNotForkInASecondPartition` is an expected failure.
