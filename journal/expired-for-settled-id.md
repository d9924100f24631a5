# A response called a settled ID expired

**Found by** an independent check of clients' recorded requests.

**How it showed.** One request held an expired transaction and one that waited. The expired ID was signed again and settled during the wait, and the response said `expired` at that height. `partial_repeat` and refusals could be outdated alike.

**Cause.** These answers were set at admission, while the wait advanced the response's height.

**Fix.** If the height has advanced, the admission is repeated for every answer that the pending table does not follow.

**Cost.** One more ID lookup for such a request. A request whose transfers all settle has none.

**Test.** `TestAnswersOfUntrackedTransfersHoldAtTheResponseHeight`, `TestIDThatExpiresAndThenSettlesDuringTheWaitIsSettled`.
