# The reproductions of the recovery bugs under version 5

Each bug of version 4's recovery had a script that runs real processes. Version 5 removes what several of them used: `confirm-latest`, and forks through second hosts. A script that fails its set-up proves nothing,
so each was ported, and has a test in the project that is at least as strict. The simulator's tests also run all of its [checks](../docs/simulator.md#checks).

| Script | Change of the script | Exit code | Test of the project |
| --- | --- | --- | --- |
| Second hosts fork | None | 0 | `TestOnlyTheLargerSideOfAPartitionTakesOver`, `TestColdSecondHostsOf60PercentCauseNoForkAndNoPenalty` |
| An unused founder's home forks | It launches with `confirm-intact`, and also fails if the home finalizes without being `active`. | 0 | `TestOnlyTheConfirmedHomeLaunchesAGenesis`, `TestUnusedHomeOfAFounderDoesNotFinalizeAlone` |
| A copied launch marker without `statx` | None | 0 | `TestOnlyTheConfirmedHomeLaunchesAGenesis`. No code reads a file's identity any more. |
| A cut-off third serves an old balance | None | 0 | `TestNodeWithoutARecentBlockRefusesBalances` |
| A restored machine forgets a fork | A false confirmation creates the fork. The machine has a persistent store, and must be `halted`. | 0; 1 with tmpfs, the documented limit | `TestRestoredMachineWithAPersistentStoreStaysHalted`, `TestPersistentStoreKeepsAHaltThroughARestoreAndAReboot` |
| A `stored` vote is lost in two restores | It had no script. | | `TestStoredVoteSurvivesTheRestoreOfEachHolder`, `TestAnswerNeedsTheDisksOfAQuorum`, `TestConvictionSurvivesACommonPowerLossAndARestore` |
| A rebooted 80% waits for 0.33% | None | 0 | `TestRebootedQuorumResumesWithoutASmallValidator` |
| The lab passes a gap of 41 slots | It had no script. | | `TestRequiredWaitIsNeverAPlainPass` |
| Changed file attributes cause a wait | It had no script. | | `TestChangedFileAttributesKeepTheIncarnation` |
| A rebooted 85% waits for the rest | With persistent stores it must resume. With tmpfs it must wait after confirmations of 45%, and resume after 85%. | 0 for both; 1 unchanged, by design | `TestRebootedQuorumResumesAloneWithPersistentStoresOrConfirmations`. The unchanged demand is the expected failure `TestRebootedQuorumFinalizesWithoutTheOtherValidators`. |
| A recovering instance blocks its standby | None; see below | 0 | `TestInstanceThatReaches40PercentLeavesTheKeyWithAnActiveProcess`, `TestInstanceWithoutAQuorumDoesNotBlockTheStandby` |
| A halt ends without `fork-proof` | It confirms until all three nodes are `active`. The intact one now is so first. | 0 | `TestHaltSurvivesTheLossOfFiles` |
| A node that is behind denies a settled transfer | A third node completes a majority of the archive nodes, without which no member can be admitted. | 0 | `TestNodeThatIsBehindDeniesNoMemberOrAccount` |

The other six scripts on recovery, and those on restarts without a quorum, on halts and on withheld evidence, exit with 0 unchanged. Each result is one run.

## A set-up failure that was a bug

The standby's script copies a devnet home before its first start. Both copies claimed the incarnation of the genesis, each in its own tmpfs file, and both stayed `active` for good. The simulator shows that they approve
conflicting links as one incarnation within two slots. Conditions B and C assume that this never happens, so it was outside them, and no page said so.

It cannot be prevented: an unattended launch is a total power cut without a confirmation. Claiming the digest when the home is created would break every devnet that is moved to other machines. So the guarantees
now count such a key as Byzantine, and the later of two connected processes with one ID draws a new one after two swaps. That also covers a clone of a machine's memory. The swaps come first, because with a shared store
the earlier process may be the one whose ID has ended.
