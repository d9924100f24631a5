# The PostgreSQL store lost digests, and refused documented set-ups

A tester found each of these on real servers.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `local-commit-loses-digests`: a promoted synchronous replica lacked acknowledged digests. | The session changed `synchronous_commit` only from `off`. A reload could also change it later. | The session always sets it, to `on` or the server's `remote_apply`. | `TestSessionWaitsForTheSynchronousReplica` |
| `pgbouncer-session-mode-refused` | The isolation level was a startup parameter. | The session sets it. | `TestSessionSetsItsOwnSettings` |
| `silent-first-postgresql-host`: the node never reached the second host. | The first took the whole timeout of each call. | Each timeout starts the next connection one host later. A timeout per host would have failed distant servers. | `TestSilentFirstHostIsSkippedAfterATimeout` |

**Cost.** With the default `local`, each swap now waits for the replica.
