# Honest nodes behind a load balancer were called liars

**Found by** a tester of version 5: `load-balancer-gives-invalid-response`.

**How it showed.** With nginx before two nodes, of which one was up to 3 s late, 6% to 8% of the commands failed with "invalid response".

**Cause.** One attempt makes several requests. A later one asked for a block that an earlier answer had named, reached the other node, and took its `not_found` for a lie.
Five callers set `Marrow-Min-Height` themselves, and the others did not.

**Fix.** The functions that fetch a header, a chain proof, steps or the receipts of conflicts call `requireHeight`. A wait for new blocks no longer counts a switch to the higher node as progress.

**Tests.** The topology "load balancer" of `apitest.Topologies`, in the tests of [negative answers](answers-at-a-current-block.md).

**Cost.** None for honest nodes. A node that names a block which it never serves is now retried until the timeout, if it is the only one.
