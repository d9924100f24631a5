# A receipt was unavailable while its node pruned headers

**Found by** a tester, from a lead of an earlier one. Without any fault, 1 of 10,041 requests for old receipts got `history_incomplete` from a node that pruned headers every few seconds.

**Cause.** A fetched header is verified against one of the node's oldest. If a round of pruning removed that one during the fetch, every archive node's reply failed.

**Fix.** A fetch that fails after the first retained header has advanced is repeated against the new one.

**Cost.** One more fetch for each read that overlaps the end of a round.

**Test.** `TestHeaderIsFetchedWhileMoreHeadersArePruned`.
