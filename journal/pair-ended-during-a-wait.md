# The manual let an operator end a pair during a wait

**Found by** a tester, on real processes. The standby of a pair without a second address took over across a partition, and finalized with 52% of the stake. That stake was restored beside the primary.
The network waited, as it should. The operator disabled the standby and deleted `data/partner`, as the manual said, and a mass restart replaced two blocks.

**Cause.** The deletion states what a confirmation states, but the manual gave it no condition. The run is outside condition B, because a pair is known only while both disks keep the record.

**Fix.** The watermarks also say whether a record exists, so a node can tell a deleted file from one that never existed. The deletion is now only the operator's statement that the other host is disabled.
The pair ends once the process has been `active` for two blocks, and the slot of its tip has ended after its start. If the other host appears before that, the file is written again.

**What failed.** The first fix was a condition in the manual: two blocks at an `active` node. That condition alone is unsound. A quorum of restored validators makes the primary active,
and a validator that returns later delivers blocks from before the takeover. A new incarnation would prove a fresh block without a clock, but gives up a registration during a wait.

**Limits.** The slot is compared with the own clock. The rule fails only if that clock is behind by the age of such old blocks as well. Erasing the watermarks too makes the host a restored one.

**Cost.** One write of the watermarks when a pair begins or ends.

**Tests.** `TestDeletionOfItsRecordEndsNoPairDuringAWait` and `TestReturnOfThePartnerRestoresADeletedRecord`, with three mutants. The tester's script no longer forks the ledger.
