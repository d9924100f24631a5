# `archive verify` called an intact index damaged

**Found by** an independent test of retention, on an erased node during its backfill.

**Cause.** Heights for which the node's manifest lists no segment counted as damage in the archive, although no object had been read for them.

**Fix.** They are `unindexed_heights`, with their own message, also in `audit`. The exit code stays 1, because they are not verified.

**Cost.** A script that reads only `damaged_index` must also read the new field.

**Test.** `TestArchiveVerificationReportsNoDamageWhileTheNodeLacksItsIndex`.

**The backfill was slow, not stuck.** That test's node had not finished 24,650 blocks after 450 s, with further damage and restarts on the way. Without those, on an overloaded
host, it took 321 s, mostly at 85 blocks per second, and the archive then verified. Backfill limits itself to a third of one core.
