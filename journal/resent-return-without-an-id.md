# A resent pacs.004 without an RtrId was paid twice

**Found by** a tester who sent each message to gateways of 6412435f and of this release, in both orders, with the same header and with a new one.

**How it showed.** A partial return with the `RtrId` `NOTPROVIDED` was paid again after the gateway's upgrade, or under a new `MsgId`. 6412435f paid it once. Without an `RtrId`, both releases paid it again under a new `MsgId`.

**Cause.** Such a return is named after its message. [An earlier fix](one-outcome-of-a-return.md) extended that to `NOTPROVIDED`, which 6412435f had used as the name.

**Fix.** `returns.Prepare` refuses such a return if the payment has a settled one with its amount and reason that is not of the same message. The answer is `PDNG`, because nothing tells a resend from a second return.
Concurrent copies take the same ledger ID, so the loser sees the winner's return.

**Rejected.** Answering `ACSC` confirms a second return that is not paid, which was the bug of 6412435f. A comparison of `CreDtTm` with the block does that too, for two messages that are created together.

**Test.** `TestResentReturnWithoutAnIDIsNotPaidAgain`. The two messages with `NOTPROVIDED` in `TestEachConfirmedReturnMovesMoney` now have different amounts.

**Cost.** No further lookup. A second return of the same amount and reason needs an `RtrId`. A gateway of 6412435f still pays a return with `NOTPROVIDED` that this release has paid, so the changelog tells such hubs not to mix releases.
