# The warning of a stall named a running validator

**Found by** a browser test that failed now and then.

**How it showed.** With only a validator of 50% stopped, the status said that 75% of the stake was late, and named a healthy member, or the node itself.
It showed in at least 4 of 96 stalls on crowded cores.

**Cause.** A validator whose vote the last block had not recorded was marked after that block was finished. The mark thus went to the next block, which was the whole stall.

**Fix.** The mark goes to the finished block.

**Test.** `TestOneSlowAnswerInALongStallIsNotLateness` now calls the recorder in the order of the node.
