# The manual let an operator end a pair during a wait

**Found by** a tester, on real processes. The standby of a pair without a second address took over across a partition, and finalized with 52% of the stake. That stake was restored beside the primary.
The network waited, as it should. The operator disabled the standby and deleted `data/partner`, as the manual said, and a mass restart replaced two blocks.

**Cause.** The deletion states what a confirmation states, but the manual gave it no condition. The run is outside condition B, because a pair is known only while both disks keep the record.

**Fix.** The manual requires later blocks at the remaining host first, as the removal of an address does by itself. Without the deletion, the same run keeps waiting.

**Remainder.** The node does not enforce this, because a home without the file equals one that has never been paired.

**Test.** `TestRegisteredPrimaryCompletesNoMassRestartWithoutItsStandby` covers the wait.
