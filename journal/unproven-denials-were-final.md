# One node's denial or refusal was final

**Found by** the record check with lying proxies, which then excused it, and by an audit of that excuse.

**How it showed.** A node that denied a payment made an inbox or a statement show its return as a plain payment. A false refusal ended a submission, although the client had other nodes.

**Cause.** Nothing proves that an ID has no outcome, or that a transaction is invalid, and the client took the first such answer.

| Option | Verdict |
| --- | --- |
| Treat every such answer as a failure of that node | Rejected. An honest refusal would wait for nodes that are down, and move the client off its own node. |
| Take any success of a second node | Rejected. A dishonest second node could then overrule the member's own with an unproven claim. |
| Require a majority of the nodes for a denial | Rejected. Any member could stop an inbox with a forged return while one of two nodes is down. |
| Ask up to two other nodes, and take only a receipt | Chosen. It can only add a proven answer. |

**Fix.** `client/corroboration.go` does that for refused transactions, for the lookups that confirm a return, and for `marrow receipt`. The lookups of `pay` stay with one node, since most of their IDs are new.
The first run without the excuse found one more lie that reached a hub: an entry with an empty payer made the client's own lookup fail as `invalid_request`. That is now an invalid response.

**Tests.** `client/corroboration_test.go`, `TestNodeThatDeniesAPaymentTurnsNoReturnIntoAPayment` and `TestFalseEntryIsRefused`.

**Cost.** A payment that is accepted costs nothing more. A refused one takes up to two more requests, and other members' nodes see it. So does a forged return, in lookups that a page shares.
A node that does not answer delays one such call, and is then skipped for 5 s.

**What remains.** The denial stands if neither other node answers. A refusal of a whole request, and a gateway's status of a payment, still come from one node.
