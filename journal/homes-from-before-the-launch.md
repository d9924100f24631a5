# Homes from before the launch started the genesis again

**Found by** a documented limit of [the check for backups](restored-founders-without-a-dial.md).

**Symptom.** Founders whose homes were all erased, or restored from before the launch, finalized a second block 1.

**Cause.** The check was off at height 0, where every data directory is new.

**Fix.** `marrow init` writes `launch-marker`, with that file's own creation time and a hash of the vote key's file. The node removes it before its first approval. A restored marker has another creation time,
and that of a new home names another key. Over 10 minutes after the genesis time, a launch needs markers, or original data, with over a third of the stake, or else one confirmation.
Every quorum that has launched includes one of those validators. [A later fix](unused-homes-kept-their-launch-marker.md) covers unused originals and successors.

**Rejected.** The age alone. A ceremony takes longer than 10 minutes, so nearly every launch would have waited.

**Cost.** One confirmation for a late launch in which two thirds of the stake run on copied or read-only homes.

**Remainder.** Disk images, and any copy within 10 minutes of the genesis time. Each [equals a launch](indistinguishable-restores.md).

**Tests.** `TestFounderWithAHomeFromBeforeTheLaunchDoesNotFinalizeAlone`. On real processes, `TestLateLaunchWaitsOnlyWithoutAValidLaunchMarker` has a late launch and four kinds of restore.
