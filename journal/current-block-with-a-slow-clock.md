# A cut-off node's old block passed as current, and a row was paid twice

**Found by** an independent test of the core.

**How it showed.** Row `000123` settled. The same row then ran as `123` through a node that had been cut off for 4 s, and whose clock was 5 s slow. It was paid again.
With right clocks and block time ahead, the same happened, and `pay` encrypted details to a replaced owner key.

**Cause.** The wait for a current block compared block time with a clock. If block time leads that clock, an old block passes at once.

**Fix,** in the one function behind `pay`, `genesis repay`, the confirmation of refusals and the proof of keys. If the node's last block is dated ahead or is over two slots old, or the node
has measured its clock as slow, the client also waits for two increases of the height. They must be half a slot apart, and the node must not be behind, so that one catch-up does not count twice.
The proof of keys uses the later of the node's and the local clock, but the node's only if it agrees with block time: an independent test of the first version timed out on a node that was 90 s fast.
Another one showed the same for `pay`, which now takes the earlier of the two clocks whenever it also waits for the two increases.

**Cost.** None with right clocks and a block per slot. Otherwise one to two blocks per wait.

**Limit.** While block time is ahead, a dishonest node can replay old blocks at the pace of slots. Only a transaction of the reader could exclude that.

**Tests.** `TestCurrentBlockDoesNotWaitForAFastNodeClock`, `TestBlockThatIsDatedAheadIsCurrentOnlyWhileTheNodeFollowsTheNetwork`.
