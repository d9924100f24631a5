# Homes of an earlier release waited at a launch with a false reason

**Found by** an independent test of the core, as a regression of [an earlier fix](homes-from-before-the-launch.md).

**Symptom.** Homes of commit 3c61a0d were first started with this release, an hour after the genesis time. They waited because they "were restored, copied or erased". None was.

**Cause.** Earlier releases write no `launch-marker`, and the reason named only some causes of its absence.

**Fix.** The reason states what the node knows: that valid markers are missing. The wait stays, because such a home equals one whose `data` and `trust` were erased after a launch. The changelog has the upgrade step.

**Cost.** One confirmation for such a launch.

**Test.** `TestLateLaunchWaitsOnlyWithoutAValidLaunchMarker` checks the reason, also for a home without a marker.
