# On a successor, `pay` needed every `--node`

**Found by** an independent test of payments.

**How it showed.** With one of four listed nodes down, a numeric ID and a pacs.008 exited with 3.

**Cause.** `pay` reads a marker as the answer `pruned`. The client returns that only if all nodes give it, because another may have the receipt. None has that of an inherited ID.

**Fix.** A node adds `"inherited": true`. The client returns that answer once it has made as many attempts as it has nodes, and a majority of them has given it.

**Cost.** The answer has no proof, and a false marker can give a paid payment its fallback ID. That used to take all listed nodes, and now takes a majority while the others fail.
One node's answer was rejected for that reason, so a list of two nodes still needs both.

**Tests.** `TestMajorityOfTheNodesShowsThatAnIDIsInherited`, `TestOnlyAnIDOfThePredecessorIsReportedAsInherited`.
