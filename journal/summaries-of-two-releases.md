# Archive nodes of two releases disagreed on a block's summary

**Found by** the record check, in its first run with a [real upgrade from 6412435f](record-check-of-the-upgrade.md).

**How it showed.** An upgraded node gave pruned block 34 a `settled_count` of 111, where 95 payments had moved money.

**Cause.** The [new meaning of that count](settled-count.md) had also gone into the archive nodes' reply, which has no version. A node passed on whichever meaning the majority had.
With archive nodes of both releases and one of them down, no majority has the same bytes, so a block lacks its counts and a list of rewards fails. That part was found by reading the code.

**Fix.** The reply has the bytes of 6412435f again. The node that asks derives the number of payments from the block's verified results.

**Test.** `TestSummaryReplyCountsSettledItems`.

**Cost.** The summary of a pruned block with entries takes a second request, to one archive node, of about a byte per outcome.
