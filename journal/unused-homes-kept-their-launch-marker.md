# Unused homes kept a valid launch marker

**Found by** an independent test of the core, in [an earlier fix](homes-from-before-the-launch.md).

**Symptom.** A network ran on copies of the homes of `marrow init`. The originals were started later, and finalized a second block 1 without a confirmation. A successor's cold standby had a valid marker too.

**Cause.** `launch-marker` showed that the home was never active, and rule 12 concluded that the key never was.

**Fix.** `marrow init` sets the marker's access time to 1970, and the node reads it with `O_NOATIME`. A copy of the home reads the marker, which invalidates the original too.
`genesis install` writes no marker, because a successor's keys are always copies. That also covers a successor's genesis that is installed again.

**Cost.** One confirmation for a launch over 10 minutes after the genesis time, if two thirds of the stake have backed up their homes, or have copied their keys to a successor. That includes most successors.

**Remainder.** The access time misses a copy that omits the marker, a `noatime` mount, and `tar --atime-preserve`. The unused homes then have the files, clocks and messages of a first launch
after a backup of the keys, which promise 5 requires to finalize. No rule separates the two executions: only a confirmation at every late launch would prevent the fork.

**Tests.** `TestOriginalOfALaunchedHomeWaitsForAConfirmation` and `TestSuccessorHomeWithCopiedKeysHasNoLaunchMarker`. `TestOriginalOfLaunchedKeyFilesWaitsForAConfirmation` is an expected failure.
