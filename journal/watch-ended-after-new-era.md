# `watch` ended a minute after a new era

**Found by** an independent test of the clients.

**How it showed.** After a change of the validator set and a failover, `watch` exited with 0 and missed later entries.

**Cause.** Each new checkpoint counted as progress, and restarted the timer that `watch` had stopped.

**Fix.** Once `watch` streams, nothing restarts its timer.

**Test.** `TestNewCheckpointDoesNotEndAWatch`.
