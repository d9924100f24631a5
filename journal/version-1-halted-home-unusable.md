# A home that had halted under protocol version 1 gave no statement and no fork report

**Found by** an independent test of the operator's tools.

**How it showed.** A network of commit c1218f3, which one validator had joined, forked and was upgraded. `statement` timed out on the first entry of an earlier era.
`evidence fork-report` failed if the report had a vote of that validator, so an offline `verify` accepted a disputed receipt.

**Cause.** A client trusts only the newest set, and proves earlier blocks through a history root. A chain that has halted under version 1 never gets one.
And the node served its stored report, which has no proofs of possession.

**Fix.** If the checkpoint's header has no history root, the client follows the parent hashes from it through `/v1/blocks`. Trusting the block's own set instead
would accept a history that withdrawn keys have signed. The node adds the proofs of possession from its blocks when it serves the report.

**Cost.** Only on a chain that is still in version 1: one request per 256 blocks back from the checkpoint, once per client and node, and up to one more for each verified block.
The time on a long chain was not measured.

**Tests.** `TestBlockOfAnEarlierEraVerifiesWithoutAHistoryRoot`, `TestStoredForkReportGetsItsProofsOfPossession`.
