# A nearly full block stopped finality

**Found by** a benchmark at 320,000 transfers/s. After one block of over 600,000 transfers, every view timed out with "the leader makes no progress". All lanes were idle, and nothing was logged.

**Cause.** Once a recent block has three quarters of the limit, [small batches go first](overload-delay.md#small-bundles-first). The pool sorted them after the leader had already listed their keys for its stream.
So the leader executed one order and the other validators another, and nobody held the proposed header. Only further blocks could have ended that condition. No wrong block could be final, and no release has the bug.

**Wrong guesses.** A deadlock in execution, the history index, and the state root. Printing both nodes' headers showed equal state roots and different `transactions_hash`.

**Why no test found it.** The mempool's tests build blocks from the pool's result, without a stream. No simulated block had been near the limit.

**Fix.** The pool sorts the candidates first, so the stream, the reports and the execution have one order.

**Tests.** `TestBlocksAtTheLimitOfTheRulesAreFinalBesideSmallBatches` and `TestFullBlocksOrderSmallBatchesFirstInTheOrderOfTheCalls` fail without it. Two real validators finalized blocks after one of 616,000 transfers.
