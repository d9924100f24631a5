# `pay` saw no current block on a slow network

**Found by** an independent test of payments.

**How it showed.** With a block every 3.7 slots, a row with a numeric ID exited with 3, whatever its timeout.

**Cause.** After a block of over 2 slots' age, the client waits for two new ones. An attempt ends 3 slots after the last block, and the next attempt counted from 0.

**Fix.** Each node's count lasts for the whole call. Such a wait still costs two blocks.

**Test.** `TestBlockIsCurrentOnANetworkWhoseBlocksOutlastAnAttempt`.
