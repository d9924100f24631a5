# Validators that all run on new homes wait for a confirmation

**Found by** an independent test of the core, as two regressions of [the check for backups](restored-founders-without-a-dial.md).

**Symptom.** Standbys that had run since their installation did not take over from all primaries. The new vote key of an only validator did not become `active`. Each needed `marrow confirm-latest`.

**Cause.** The first process of a home never claimed an original disk.

**What failed.** A home counted as original once its process had been a standby or an observer. The simulator has a counterexample for each, and both attempts are mutants. Standbys that are cut off from all primaries
took over. Two unconnected hosts of the new key both ended their queries.

**Fix for the vote key.** The ID of an activation now depends on the process's instance ID. The ledger settles one activation per key, so it selects one host. If the next set has only new validators, the process
whose ID has settled for the lowest index counts as an original disk during its recovery. A later test found the same wait for the replacement of a fully slashed set, which this ends too. Other hosts still wait. The cost is one scan of the IDs of that block.

**Remainder.** A process that is restarted between its request and its recovery waits too. The standbys' wait [cannot be removed](standbys-of-a-quorum.md).

**Tests.** `TestSetOfOnlyNewValidatorsNeedsNoConfirmation`, `TestOnlyValidatorReplacesItsVoteKeyWithoutAConfirmation`, `TestTwoHostsOfTheOnlyValidatorsNewVoteKeyDoNotFork` and `TestNewStandbysOfAllValidatorsDoNotTakeOverInAPartition`.
`TestNewStandbysTakeOverFromAllPrimaries` is an expected failure.
