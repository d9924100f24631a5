# A recovery that ended within a view cost that view

**Found by** `TestRandomFaults`, seed 5048 at commit cf523ec: five slots without finality, where the test allows four.

**Cause.** A validator voted for J 2 ms before its recovery ended, and so without the approval of F. The leader had its vote and did not ask again. A faulty validator withheld its own approval, and the others held 66% of the stake.

**Fix.** The voter keeps such a permit, and handles it again once it may approve in that view. That equals a repeated request, which the rules already allow. It costs one more signature per recovery at most.

**Test.** `TestRecoveryThatEndsAfterTheVoteAddsTheApproval` fails without the fix. The seed passes with it.
