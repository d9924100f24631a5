# A false expiry of an approved file was accepted

**Found by** an independent test of the clients.

**How it showed.** After the deadline of a file that had settled, a dishonest node answered `expired`, and `tx submit` exited with 1.

**Cause.** The proof of an expiry covers 5 minutes of blocks, but approvals can settle for 7 days.

**Fix.** `ExecuteApproved` reports `unknown` after the deadline. Downloading 7 days of blocks is not practical.

**Cost.** A file that has really expired gives exit code 3 instead of 1. The remedy is the same: sign it again with the same IDs.

**Test.** `TestApprovedTransactionIsSignedAgainUntilItsDeadline`.
