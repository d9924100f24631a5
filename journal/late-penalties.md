# Penalties that took over 6 slots

**Found by** the simulator: 15 of 34,105 penalties in 100,000 seeds, and none before floods were among its faults.

**Tracing.** That rate needs 40 core-minutes per case. A temporary patch enabled the flood in every run with a Byzantine key, and reported a penalty after 4.5 slots. Of 2,147
runs, three did. The original 15 seeds were not recorded, so they were not replayed.

**Cause.** In two, the halves were at two nodes behind a flood. Their checks waited for three blocks, the current leader had just selected, and the next one included the evidence.
That is up to 5 slots with no fault, so one or two failed views exceed 6. In the third, finality itself stood still for 5 slots during a recovery.

**Fix.** If more stray votes wait at a node than a block records, a client's vote is compared after the next block. Of the same 2,147 runs, only the stall is still over 4.5 slots.

**Cost.** During a flood, vote checks start two blocks earlier, under the same cap per block.

**What remains.** A penalty needs a block, so it is late whenever finality is. The promise of 12 slots held in every run.

**Test.** `TestHalvesBehindAFloodArePenalizedWithinThreeViews`.
