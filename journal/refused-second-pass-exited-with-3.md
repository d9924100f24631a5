# A final refusal in the second pass exited with 3

**Found by** a review.

**How it showed.** `pay` sent the first payment of an `EndToEndId`, refused the second as a repeat, and told the caller to run the file again.

**Cause.** Every error after the first submission counted as an unknown outcome.

**Fix.** A later pass starts only when all sent rows are final, so its refusal gets the exit code that it has in the first. The unsent rows stay `unknown` in the results, as a refused message stays `PDNG`.

**Cost.** None.

**Test.** `TestRefusedSecondPassBlocksNoOtherRun`, which used to expect 3.
