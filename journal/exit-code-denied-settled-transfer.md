# Exit code 1 for settled transfers

**Found by** an independent test of the clients.

**How it showed.** `tx submit` exited with 1 after an output error or for a pruned ID, and the JavaScript example when its node was down. A closed pipe killed a command in the middle of a payment.

**Cause.** Each command chose its exit code for each error, and 1 was the default.

**Fix.** `markUnknownOutcome` decides for all commands that submit or look up outcomes: a failure of a node or of the output gives 3, also a wrong token or network unless the ID is newly generated. They handle SIGPIPE. Both examples follow the same rule.

**Test.** `TestNodeErrorNeverDeniesASettledTransfer`, `TestOutputErrorNeverDeniesSettledTransfers`, `TestClosedPipeGivesAnUnknownOutcome`, and tests of the JavaScript example.
