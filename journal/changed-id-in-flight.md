# A changed ID was paid again while the first run was in flight

**Found by** a documented limit.

**How it showed.** `2027-01` was sent and not final. A second run, with `Jan-27` or with a new `UETR`, found no entry and paid too.

**Cause.** The ledger excludes only equal IDs, and the search reads only final entries.

**Fix.** A run lists its rewritable transfers in the user's state directory, and then reads the other runs' lists. It waits while a listed transfer that a row may repeat has no
receipt. Of two runs that see each other, the later withdraws its list. The list of a killed run expires 7 minutes later, after its signatures. The search still decides.

**Still open** for runs that share no state directory, for `transfer`, and for other clients. Two runs that only read before they pay cannot exclude each other, so both must write to the ledger first.

| Option, none of them built | Why not |
| --- | --- |
| A rejected transfer per row and interpretation of its ID, as a lock | It triples the items of a file with numeric IDs, and shows every member that many `insufficient_funds`. |
| One such transfer per run | One run per slot wins it, so parallel runs queue. `tx submit` has no key to sign it. |
| Waiting until all earlier signatures have expired | 5 minutes for each file with a numeric ID. |
| Exclusion keys in a transaction, which execution remembers like IDs | The complete fix. It needs a new transaction format, and changes to the ID index and to snapshots. |

**Cost.** One synced file per such run. After a killed run, a changed file whose original was never sent waits up to 7 minutes. The same file does not wait.
In three alternating runs on a growing ledger and a crowded machine, 50,000 numeric rows took 10.0, 11.9 and 13.7 s, against 6.8, 10.7 and 13.7 s.

**Tests.** Those of `pay_in_flight_test.go`. `TestRewrittenIDInARunOnAnotherMachinePaysNothingAgain` shows what is open.
