# The search for earlier payments timed out

**Found by** a review of the fix for [rewritten IDs](rewritten-ids.md).

**How it showed.** A row with the ID `1001` could not be paid on a node whose peers had all pruned old blocks. On a node that had synced from a snapshot, it timed out unless
the backfill kept reaching entries of the payer. After 4 million transfers among two members, each run took 36 to 44 s.

**Cause.** The search read all of the payer's entries, and retried `history_incomplete` until the timeout. It also compared each pair of equal payments without an `EndToEndId`.

**Fix.** A backfill's progress restarts the timeout. Blocks of which the node has only the IDs count as pruned. The payees' entries are read concurrently with the payer's,
and whichever are complete first end the search. Equal payments share no index key unless each lacks the other's reference.

**On the way.** A limit on age or count was rejected, and so was skipping what a node has yet to fetch: both pay an older row twice.

**Cost,** in single runs on a crowded machine. That chain now takes 2 to 5 s. On a new node, the first such row took 89 s behind 6,000 blocks, and 158 s behind 12,000 with pruning peers.
It waits for the whole backfill, or for a failed archive, unless another `--node` has the history. If payer and payee both have long histories, the search still takes about 14 s per million entries of the shorter.

**Tests.** Those of `pay_search_test.go`, and `TestEqualPaymentsWithoutAnEndToEndIDShareNoKey`.
