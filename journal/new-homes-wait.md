# Validators that all run on new homes wait for a confirmation

**Found by** an independent test of the core, as two regressions of [the check for backups](restored-founders-without-a-dial.md). Both are open.

**Symptom.** Standbys that had run since their installation did not take over from all primaries. The new vote key of an only validator did not become `active`. Each needed `marrow confirm-latest`.

**Cause.** The first process of a home never claims an original disk.

**The attempt.** A home counted as original once its process had been a standby or an observer. The simulator has a counterexample for each. Standbys that are cut off from all primaries
receive what they would after a crash, and took over. Two unconnected hosts of the new key each receive what one would, and both ended their queries.
The wait prevents those forks, so it stays. Standbys that have been restarted do not wait, and are subject to [the limit on pairs](pairs-with-a-third.md).

**Tests.** `TestNewStandbysOfAllValidatorsDoNotTakeOverInAPartition` and `TestTwoHostsOfTheOnlyValidatorsNewVoteKeyDoNotFork` fail with the attempts, which are mutants.
`TestNewStandbysTakeOverFromAllPrimaries` and `TestOnlyValidatorReplacesItsVoteKeyWithoutAConfirmation` are expected failures.
