# The standby of a large key serves old balances

**Found by** an independent test of failover, at commit 53582a6. A second host with a backlog and a link of 60 KB/s served the genesis balance as current for 6 to 7 s. That of an only validator never synced.
For keys with two thirds this is a regression of the selection of one signer (3f595e0), which is kept because it ends a fork. With 40% of the stake, commit 3c61a0d does the same.

**Cause,** from the code. `listHeightClaims` counts the own stake for the own height, also on a standby. `ProbeOwnInstances` closes a connection whose answer is queued behind blocks.

**Open,** without a test yet. Left to try: a standby counts its stake for the height of its other instance, and keeps a connection that is still receiving.
