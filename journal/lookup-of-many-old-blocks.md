# A lookup of many old blocks never finished

**Found by** a review of the client, and then reproduced.

**How it showed.** `pay` of a file whose 800 rows had settled in 800 blocks of an earlier era timed out after 60 s, with a round trip of 80 ms.

**Cause.** Each such block needs a request. They were sequential, and after one failure the next attempt repeated them all, because the cache holds 128 proofs. Repeated submissions did the same.

**Fix.** `verifyFinalityList` makes 8 requests at once, and a call keeps its verified proofs across attempts.

**Cost.** Up to 8 connections per lookup. That run takes 9.0 to 10.0 s (3 runs).

**Test.** `TestProofsOfOldBlocksAreFetchedConcurrently`, `TestRetryKeepsTheProofsOfOldBlocks`.
