# A first payment without a lease was missed while in flight

**Found by** a documented limit of [leases](leases-of-payment-runs.md).

**How it showed.** Six runs of `tx submit` with their own state directories sent one `TxId` under six `UETR`s, and all six settled. A message was paid while a CSV row under its `TxId` was in flight.

**Cause.** `tx submit` has no key, and a file with ordinary IDs wrote no lease.

**Fix.** Every payment file has a lease. One that needs no search waits for nobody. `tx sign` signs the lease and its release under 48 IDs, 12 in each of four pages, and `tx submit` sends an unused one.
The file holds only the signatures, so they cannot hide another transaction. Each of three rounds of the six runs now pays once. `transfer` and `tx sign --id` do the same for an ID that a program may rewrite.

**On the way.** A lease has details, which protocol version 2 refuses, so there it omits them. A failed lease of an ordinary file at first left no results file.

| Attempt | Result |
| --- | --- |
| A lease for every `transfer`, in the commit "Write a lease before every transfer of the command line" | With 2 s slots, one took 3.7 to 4.0 s against 2.0 to 2.3 s. 200 parallel commands settled 8 transfers/s against 62, in single runs, because they compete for the IDs of one page. A script that needs more falls behind without bound. Reverted for ordinary IDs. |
| Signed leases in a busy window | They cover the first 128 or so leases of a member in 5 minutes. After that `tx submit` continues without one, because the signer cannot see that a new signature would fail too. |

Later fixes cover [`transfer`](transfer-without-a-lease.md), [busy windows](signed-file-in-a-busy-window.md) and [approvals](approved-file-without-a-lease.md).

**No fix exists for a client that writes nothing first.** In history A, it has signed `2027-01`, and the network delays that transaction. In history B, it signs the same bytes for an additional payment after `Jan-27` has settled.
Until then the ledger and the file are equal in both, and in B `pay` must pay. The ledger then gets the same transaction in the same state, and in B must settle it. So A pays twice.
Waiting for earlier signatures to expire takes 5 minutes, or 7 days with approvals. The same two histories, with a repayment for `Jan-27`, apply to `genesis repay`.

**Cost.** One more slot and two rejected transfers per file. In three alternating runs with 500 ms slots, one row took 0.9 s against 0.2 to 0.3 s, and 100,000 rows 3.6 to 4.4 s against 2.2 to 3.4 s.
100 parallel files took 6.5 s against 2.4 s, in single runs. A signed file grows by 8 KB, and `tx submit` of commit 3c61a0d refuses it.

**Tests.** Those of `lease_signed_test.go`. Each case that stays open has an expected failure in `pay_known_issues_test.go` or `genesis_repay_test.go`.
