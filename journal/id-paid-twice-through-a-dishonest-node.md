# One dishonest node had an ID paid twice

**Found by** a documented limit, and shown by an independent test of the ledger.

**How it showed.** A member signed a settled ID again after 5.5 minutes. An observer without stake skipped its history check, and four honest validators settled it again.

**Cause.** Execution forgets IDs, and a block trusted the sender's statement that it had checked the older ones.

**Fix,** in version 4. A validator approves a new block only after it has looked the IDs up in its own history. That is no validity rule, since nodes know
different parts of history. It looks each batch up on arrival, so the approval rarely waits. A leader orders no batch with an old ID, nobody demands
that of it, and a disseminator drops such a bundle: otherwise one node could fail every view. A validator keeps all IDs despite an archive, and
activates or signals version 4 only once it has them. So the upgrade cannot stop payments.

**On the way.** Judging a batch by its sender's checked height would have refused honest retransmissions of a transaction that shares an ID with a settled one.
Comparing each hit with its block would have let a peer force a disk read per ID, so a hit of the node's private 64-bit key counts as a use.
Asking peers about a block's IDs was not built: it fails when most of the stake is restored, and is needless when little is.

**Cost.** About 3 µs of CPU time per transfer on every validator, on one goroutine, once execution forgets IDs. The figures are three windows of 20 s each, in
single runs on a crowded machine.

| Run | Without lookups, µs per transfer | With lookups |
| --- | --- | --- |
| 7 validators, 4,000 signed transfers/s, 2 million IDs, before and after the change to version 4 | 24.8, 23.2, 22.7 | 26.4, 26.5, 27.3 |
| 5 validators, 20,000 transfers/s in transactions of 50, 7 million IDs, before and after 5.5 minutes | 7.1, 6.5, 6.6 | 9.3, 10.1, 10.1 |

Neither run missed a slot. Peak rates, and indexes that exceed the page cache, were not measured. Payments wait while over a third of the stake lacks old IDs: with 2 of
the 5 validators erased, they were active after 11 s, and a payment settled after 23 s. That grows with history. A validator with an archive stores 21 bytes for every ID.

**Tests.** `internal/testing/sim/repeated_id_test.go`, `TestNoApprovedBlockGivesAnIDASecondOutcome`, `TestAllIDsReturnFromTheArchiveOnceTheyAreKept`.
