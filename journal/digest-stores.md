# Digest stores

**Problem.** A start continues its incarnation only if a store outside the home has the digest of its record. tmpfs loses that in a power cut, and the
network then needs an operator. It also loses a fork's halt, so a restored machine signed for the other branch.

| Store | Swap, p50 | p99 | Three runs of `BenchmarkSwap`, on 3 cores of a loaded host with a virtual ext4 disk |
| --- | --- | --- | --- |
| tmpfs | 3 µs | 7 to 9 µs | open, lock, read, write, close |
| Directory | 104 to 116 µs | 255 to 325 µs | the same, and one `fsync` |
| PostgreSQL 15 on loopback | 267 to 312 µs | 572 to 665 µs | one statement, one commit |

Three swaps per block cost under 1 ms of a 2 s slot, so I tried no prepared statements or open descriptors. A remote database adds three round trips.

| Decision | Alternative, and why not |
| --- | --- |
| An entry is overwritten in place, without a checksum. | Rename needs two fsyncs. A torn entry matches no record, and losing an entry is safe. |
| One file and one `flock` per incarnation, and a busy lock is a mismatch. | With one lock per key, a paused primary would block its standby. Only another process of the same incarnation can hold the lock, and one of the two must stop anyway. |
| The node never creates the directory. | On an unmounted volume it would write to the root disk, which a machine image restores together with the home. |
| Each swap in PostgreSQL has a random `swap_id`. | A retry after a lost response could accept `digest = next`. But a copy of the home computes the same next digest, so both would succeed. |
| The timeout counts 30 ticks. | A deadline expires during `SIGSTOP` or a migration of the machine, and would abandon a healthy store. |
| A call retries a broken connection for 2.5 s, but not after a failed call. | Without retries, each restart of the database costs an era. With retries always, a store that is down delays every call. |
| A start waits up to 30 s for the store. | After a power cut the node is usually up before its database. Starting at once would abandon the incarnation in the very case for which the store exists. |
| The password is in a file, and no error quotes the URL. | pgx masks passwords only where it can parse them, and its connection errors hold the whole configuration. An unescaped `/` in a password moves it into the path. |
| `pgconn` from pgx, without a pool | The store has one caller at a time, and needs the driver's cancellation and its check for a writable server. |

**Checked against a real server.** With `synchronous_commit = off` in the server's configuration, a crash keeps an acknowledged swap only because the session turns it on.
A promoted asynchronous replica is a rollback, which the node cannot see. It is harmless unless the home is restored to the same instant.

**The halt.** The store keeps the proof and the report, because a restored node has no blocks from which to rebuild them. Any record halts, even a damaged one. If the
store is down at the start, the node runs and keeps asking. Refusing to start would let a database outage stop a validator, for the sake of a case that needs a fork, a
restore and that outage together.
