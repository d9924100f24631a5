# One node that omitted events blocked an inbox

- **Found by** reading, when [the gateway](gateway.md) was written. Each request got 503, although `--node` had honest nodes.
- **Cause:** the count of events is compared after the last page, outside the request's failover. So the client kept its node.
- **Fix:** after a list has failed its checks, lists avoid that node for an hour, and go to the one whose last failure is the oldest. The hub's repeat then succeeds.
- **Rejected:** to move all requests. A hub with a wrong cursor causes the same error, and would move the member's payments off its own node. The usual return to the first node after 5 s would also have ended each long scan.
- **Cost:** one failed request per hour and faulty node. An honest node that was too slow to prove a count also loses the lists for that hour.
- **Test:** `TestInboxLeavesANodeThatOmitsEvents`.
