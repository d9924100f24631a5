# Two client tests timed out under the race detector

**Found by** repeated runs of all tests on four shared cores.

**How it showed.** `TestProofsOfOldBlocksAreFetchedConcurrently` and `TestRetryKeepsTheProofsOfOldBlocks` failed with `context deadline exceeded`.

**Cause.** Each has one timeout of 30 s for 800 proofs, which take over 25 s of CPU time under the race detector.

**Fix.** Each request for a proof that is sent in time restarts the timeout. The workload, the limit of attempts and the assertions are unchanged. The first test still fails if
the client fetches one proof at a time, and the second if it keeps none across attempts.
