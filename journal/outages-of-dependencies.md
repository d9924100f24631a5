# One table of outages for all outside dependencies

**Problem.** Testers of version 5 found stops that outlasted their fault one dependency at a time. Nothing showed that the other combinations recover.

**The test.** `TestServiceReturnsAfterEachFaultOfEachDependency` has 28 rows: seven dependencies, each with a refusal, silence, slowness and the loss of its contents. Each row applies its fault
to a running service, and then to a starting one. A refusal and silence must show in the status, in `/readyz` or in the log before the test repairs them. The faulty validator has 40% of the stake, so a settled transfer shows that it signs.

| Option for a silent directory or token | Result |
| --- | --- |
| A wrapper around the digest store | Rejected. It sits above the timeout that the test must cover. |
| A FIFO in place of the file | Rejected. Opening it for reading and writing does not block. |
| FUSE | Rejected. It needs a device and a further program. |
| **A lease on the file** | Chosen. Any process's `open` blocks until the test releases it, so SoftHSM and the real store hang unchanged. |

| Dependency | Longest recovery of eight, with slots of 0.5 s on crowded cores |
| --- | --- |
| tmpfs, directory, PostgreSQL | 1.2, 1.1 and 1.2 s |
| Archive in a directory | 2.1 s |
| Token | 2.6 s |
| Disk | 1.8 s |
| A gateway's node | 13.7 s: a connection that stays silent takes the attempt's timeout |

The rows took 60 s side by side, nearly all of it waiting for the timeouts of 30 s. Four copies of all rows under the race detector, on 18 busy cores, left nodes unready for two minutes before any fault. So ten rows run at a time, and each checks once per slot. Four failed at first: [tmpfs at the start](tmpfs-unusable-at-start.md), and three of [the token at the start](gateway-exited-at-its-start.md). A fifth, [the loss of the disk](removed-journal-stalled-finality.md), failed only in some runs.

**Not covered.** The archive's row has no S3 server, and the token's row no decryption key. The disk's row restarts the node, as the unit does: after a failed write or `fsync`, a process cannot trust its open files.
`TestUnitsNeverStopRestarting` checks the units. A restart inside the process would not help under Kubernetes, whose liveness probe would end it.

## The review of the other checks and delays

| Rule | Looked at | Result |
| --- | --- | --- |
| A check uses what it vouches for | `/readyz` of node and gateway, the probes of digest stores, archive and token | [The archive's probe only read](archive-probe-only-read.md). A gateway's `/readyz` covers only paying; a failed decryption key shows as failing reads. |
| No backoff outlasts the deadline | Each use of `backoff.Policy` | The archive's merge waited up to 34 minutes. The others are bounded, end with their view, or pace a faulty peer. |
| A protection that is off is reported | Each warning that only the log had | [Two had no alert](protections-without-an-alert.md). An observer without tmpfs still only logs that it has no marker of a halt there. |
| Nodes break ties | Full archive nodes, and the store's ID | Nothing new |
