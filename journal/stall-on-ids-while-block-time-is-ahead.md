# Missing IDs stalled finality while block time was ahead

**Found by** an independent test of the core.

**Symptom.** After a corrected jump of the clocks, one of five validators backfilled an empty disk, and another's disk hung. Finality stopped for 25 to 37 slots.

**Cause.** The [fallback to empty blocks](pending-payment-stalled-finality.md) measured a stall from the last block's time, which was in the future.

**Fix.** It takes the longer of that and the monotonic time since the last finalization. The script's longest gap is then 3.1 slots.

**Not changed.** The demand that a leader order batches, and the pause of forwarding after a common restart, are also off while block time is ahead. Finality depends on neither.

**Cost.** None while every validator has the IDs.

**Test.** `TestFinalityContinuesIfWithheldApprovalsMakeTheQuorumNeedAValidatorWithoutIDs`.
