# A crash during the first write of the watermarks counted as a rollback

**Found by** the simulator's check that intact disks have no [rollback marker](rollback-without-a-digest.md), in 3 of 3,000 seeds.

**Symptom.** A node that was killed during its first recovery reported damaged watermarks, and could not be confirmed at a launch.

**Cause.** The file was created before its first record was written, and a file without a record means damage. Its test excused errors before the first save.

**Fix.** The first record is written to a temporary file, which is then renamed.

**Cost.** None after the first save.

**Test.** `TestStateFileSurvivesPowerLossAtEveryOperation`, without that excuse.
