# A replaced primary waited 16 blocks beside its own standby

**Found by** seed 1064428 of `TestRandomFaults` at b570dc26, and seed 1724 of the first `TestRandomFailovers`.

**Symptom.** A key had no registered process for 34 s, while both its hosts ran and the others finalized.

**Cause.** A process that another instance has replaced twice delays its next request, so that two hosts without a connection do not end an era in every block.
Only yielding ended that delay. Here the replacing incarnation had ended, and its successor yielded to the waiting primary.

**Fix.** The delay ends once the process reaches its partner, because one of the two then yields.

**Test.** `TestTwiceReplacedPrimaryRegistersAtOnceBesideItsStandby`.

**The same count never ended.** Reading this code again showed that a registered process kept its count for good. So a second takeover, however much later, delayed a returning primary by 16 blocks
if the standby had failed meanwhile, and a third by 64. The count now also ends while a registered process reaches its partner. `TestEarlierTakeoversDoNotDelayTheReturnOfAPrimary` shows it.
The registration of an ended incarnation can still replace a process once, which then registers again in the next block.
