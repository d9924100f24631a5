# Negative answers from old state

**Found by** testers of version 5: `lagging-gateway-refuses-recall`, `new-account-reported-unknown` and `settled-return-reported-rejected`, and the leads on `balance --height` and `ListEvents`.

**How it showed.** A node without peers serves its last state for five slots. A gateway on it refused the recall of a settled payment as `queued`. Commands called accepted holds `reserved`,
and a final block missing. A payment to an account of the latest block was refused without any fault.

**Cause.** The commands and the gateway each had their own confirmation, and each covered only some refusals. Open statuses had none, because they come with a proof.
That proof shows only that the payment was open.

**Fix.** `Client.ReadCurrent` repeats a read until its answer is conclusive, or rests on a block later than the call. `ConfirmRefusal`, the queries, statements and all gateway routes use it.
Concurrent calls share at most 20 waits per slot. A read is repeated at doubling intervals, so a payment that arrives during the wait ends it early.

| Question | Choice | Why |
| --- | --- | --- |
| Does a new hold wait? | No. `IsBlockCurrent` accepts a block unless its successor can have been final at the request. | Otherwise every hold takes two slots. |
| Whose clock dates the request? | A node's, sampled at most four times per slot | With the local clock, a client that is 3 s ahead waits for each hold, and one that is behind accepts old receipts. A node that lies about the time can as well withhold the final receipt. |
| Where does a gateway confirm a repeat? | After the batch | One repeated hold would delay the new payments of its batch. |
| What if finality waits? | Exit code 3, or 202 or 503. `receipt` still prints and saves the open receipt. | The call fails at once if the last block is older than its timeout and than 30 s. |

A wait now leaves a lagging node as soon as a probe finds another one ahead, and not after three slots.

**Tests.** `TestNegativeAnswerOfACommandNeedsACurrentBlock` and `TestNegativeAnswerOfARouteNeedsACurrentBlock` run each command and route with a lagging first node, and behind a proxy that prefers that node.
`TestOpenPaymentIsUnknownWhileFinalityWaits` and `TestEventsAfterACursorLeaveALaggingNode` cover the rest.

**Cost.** The lookup or repeat of an open payment, and an unknown ID, take up to one slot. They need about six lookups in place of one. New payments and final statuses wait for nothing more.

**Not covered.** A balance, a statement or a list of open payments is still that of the node's last block, whose height and time it names.
