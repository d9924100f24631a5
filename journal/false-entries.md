# Statements and `watch` printed a dishonest node's transfers

**Found by** a documented limit.

**How it showed.** A proxy changed a credit of 111.11 to 999.99, and both commands printed it with exit code 0.

**Cause.** Entries were never compared with a proof.

**Fix.** With a genesis, the Go client checks each transfer among entries against its receipt, and refuses repeats and other kinds with a member as the payer. Balances, omitted entries, details and the amounts of rewards and deposits stay unproven: the state root has no proof of one balance, and completeness needs every block.

**Cost.** On a crowded machine, a statement of 100,000 transfers took 3.7 s instead of 1.7 s, and one of 200 transfers in 200 blocks 1.2 s instead of 0.1 s (medians of 3). A node with an archive must search it for other members' IDs; that was not timed.

**Test.** `TestStatementWithAFalseTransferFails`, `TestStatementHasBothPaymentsOfARepeatedID`. `TestFalseBalanceIsRefused` is an expected failure.
