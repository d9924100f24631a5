# A successor refused for good an `EndToEndId` that a discarded block had rejected

Found by an independent test of fork recovery. Each new payment with that `EndToEndId` was refused as `pruned`.

**Cause.** The IDs that discarded blocks use up were exported without markers.

**Fix.** They get theirs, unless a branch has settled the ID without a tag: no marker could then show that a message repeats that payment.

**Cost.** One more pass over the blocks after the fork point.

**Test.** `TestSuccessorHasTheMarkersOfAnIDThatADiscardedBlockUsed`.
