# A file with approvals was missed while in flight

**Found by** a documented limit of [signed leases](first-payment-without-a-lease.md).

**How it showed.** Six runs of `tx submit` with their own state directories sent one `TxId` under six `UETR`s, signed with `--expires-in`. All six settled in each of three rounds. Now one does.

**Cause.** A lease's ID names its 5 minutes, which the signer of a file that lasts 7 days cannot know.

**Fix.** The ID of a lease with approvals names the day of their deadline, and readers look up the 8 or 9 possible days. `tx sign` and `tx approve` approve the leases with the payment. They build those
transactions themselves, so a file cannot make a holder approve anything else. `tx submit` signs nothing that outlasts the lease, and after its end writes another and checks again.

**On the way.** Such a window can have a pruned lease, for which a node refuses the whole lookup. Readers bisect the page.

**Open.** Anybody who has the approvals, such as a node that has withheld them, can submit them after the lease. That is a client that writes nothing first. A lease until the deadline was not built: after one abandoned file,
every similar file would wait for up to 7 days, and any holder could still bypass it. Files that other programs sign or approve, and protocol version 2, have no signed lease.

**Cost.** With 500 ms slots, one file took 1.5 s against 1.1 s, and 40 parallel commands settled 10 files/s against 16, in single runs. `pay` took 1.4 to 1.5 s before and after, with 200 approved leases to read.
It also waits for the archive if that has one of them. A file grows by 33 KB per holder. A [later fix](lease-ids-used-by-another-key.md) removed the limit of 1,024 files per day.

**Tests.** Those of `lease_approved_test.go`. `TestApprovalsThatANodeSubmitsAfterTheirLeasePayNothingAgain` is the expected failure.
