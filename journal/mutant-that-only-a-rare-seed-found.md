# A mutant depended on a rare seed

**Found by** CI at commit 1bb4666. The mutant "leader that orders batches without a quorum's reports" passed seeds 0 to 999 of `TestRandomResourceFaults`, one of which had failed under it at f64b8b5.

**Cause.** Random runs rarely withhold enough batches: 1 of the next 2,000 seeds failed under the mutant. Each change of the replica moves the schedules, so the check held by chance.

**Fix.** The mutant must fail `TestLargePrivateBatchesCostNoViewOnSlowLinks`, which scripts that fault, and requires the same property: no correct leader loses its view. All eight of its seeds fail under the mutant.
Random runs are no longer required to find this fault.

**A second one.** The mutant "one queue for the reminders of all peers" still failed random seeds after the bound on lag, but the first of them broke another check than the expected one.
It must now fail `TestFalseRemindersDoNotDelayTheFetchOfAnotherValidatorsBatch`, which scripts the fault. Five mutants still depend on random seeds.
