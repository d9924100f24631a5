# One node's claim of an overloaded network held its clients

**Found by** an independent tester of [the fix for retries](retries-crowded-out-new-payments.md), which had introduced it.

| How it showed | Without the trigger |
| --- | --- |
| A gateway's first node refused each submission as `network_wide`, and three others were idle. At 30 payments/s, 1,293 of 1,350 had no outcome after 30 s. | With a plain `overloaded`, all settled within 2.2 s. |
| After a real overload, the uplink of an honest first node became narrow. It went on refusing for 140 s, its client stayed, and payments took a median of 32 s. | Without the earlier overload, they took 2 s. |

**Causes.** Each call counted its own attempts, and went to another node with the eighth. But refused retries pass at about ten per second, and the newest first, so no call got that far.
A node made the claim for as long as its allowance for retries was active, which any refusal prolongs.

**Fix.** If no second node has made the claim for 4 s, the client sends every eighth of all its refused attempts to another node, ahead of its other retries.
Once other nodes have served eight such calls, and none has made the claim, it treats the refusals as that node's own.
A node makes the claim only while blocks are at their budget, or have at least half of the floor after that.

The first case now settles all payments, those of the first 10 s within about 20 s and the others within 2.2 s. In the second, the median is 2 s if the overload's backlog has drained before the link narrows.
In one run where hundreds of its payments of 32 kB were left, it was still up to 62 s. That cause was not found.

**Rejected.** Ignoring a claim that no other node has repeated within 3 s. The attempts that ask another node wait behind newer ones too, so clients left their node in a true overload.
Asking other nodes from the first refusal on. In the scaled model with 24 validators, 12% of the transfers then entered elsewhere.

**Tests.** `TestSteadyCallsEscapeAFalseClaimOfAnOverloadedNetwork`, `TestSteadyCallsStayWithTheirNodeWhileOthersConfirmTheOverload` and `TestRefusalsOfANarrowLinkAreNotNetworkWideAfterAnOverload`.

**Cost.** In that model, about 3% of the transfers enter through another node, against under 1% before. Those are single runs on crowded cores, and none had 640 validators.

**Still open.** Two nodes of one client that both make a false claim confirm each other.
