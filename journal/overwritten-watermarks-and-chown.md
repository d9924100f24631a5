# A partial overwrite counted as original, and a `chown` as a copy

**Found by** a documented limit of [the change times](overwriting-restore.md), and by an independent test of that fix.

**Symptom.** Old watermarks that were copied over the file without their times went undetected. And after a `chown -R` of all running validators, a later power cut needed a confirmation.

**Cause.** The identity had only file times, and a process recorded it once.

**Fix.** With each block, an `active` process stores the sequence number of its watermarks in an extended attribute of `watermarks-identity`. A copy of contents leaves that attribute, so a start with a lower number
has found a restore. That also makes it safe to record new change times with each block: if they come from a restore, it has replaced the watermarks' file, or lowers their number, or the process has overwritten it again.

**Cost.** About ten system calls per block, and no `fsync`. Without extended attributes, the node behaves as before.

**Remainder.** A `chown` of a stopped node still counts as a copy. It leaves what `cp -a` over the same files leaves: consistent contents and attributes, and new change times.

**Tests.** `TestActiveValidatorTellsNewPermissionsFromARestore`. `TestChownAfterTheLastBlockIsNoCopy` is an expected failure.
