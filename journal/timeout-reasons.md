# Typed reasons for timeouts, and one budget

## Problem

The pacemaker had eleven branches with strings as reasons. Its early ones had separate guards: a count of failed views, the scale, congestion, a stall, every fourth view, a recent
outdated view, and a count of one leader's failures. Finality was still late after outages, because each of those guards took an outage for an overload.

## Design

Five reasons always apply: skipped, refused, unavailable, silent and late. Four only save time: slow, site silent, omits batches and no quorum. They share one budget. After four of
them without finality, every fourth view gets only the first five. The view number selects it, because validators that each count for themselves would spare different views, and a
quorum would still end them all.

One scale had two meanings, and is now two numbers.

| Number | Rises with | Sets |
| --- | --- | --- |
| `scale` | Each late leader, and so with any outage | The two deadlines, which guarantee progress on any network |
| `measuredScale` | What the last block, the last view change or the loop's lag needed | When a silent leader counts as down, and whether the network is overloaded |

That replaced the rule that halved the limits after a quick view change, the count of failed views, and the two counts for outdated proposals and repeated failures.

## What went wrong

- The first version replaced slow leaders in a stall too. Where leading saturates a host, every leader is slow, and [blocks took four slots](site-failure.md). In a stall it now takes two
  suspensions, or a scale of twice the measured one.
- A seed then had a gap of 4.4 slots. An outage had left a scale near 8, and a Byzantine validator delayed its approval. The rule for outdated proposals became the general one: once
  the block is executed, a missing step ends the view after three quarters of a slot, within the budget.
- The same seed failed again later. A view change also waits for the validators that time out last, so raised limits kept `measuredScale` high. A quick permit now lowers it.
- The expected failure for late finality after an outage had stopped testing it. It rebooted all validators without persistent digest stores, which needs an operator in version 5. With
  such stores it passes. `TestLeaderThatFailsAfterAnOutageIsReplacedInTime` is new.
- The expected failure for consecutive Byzantine leaders passed while the heartbeats existed. Its leaders now propose and withhold their permits, which no early reason shortens.

## Open

One of about 2,700 later seeds had a gap of 4.4 slots, in version 4 beside a Byzantine validator. A view change waited 1.4 s for a restart, which counted as a slow network, and the
restarted validator then skipped two views. A script with 72 such restarts had gaps of at most 2.9 slots, so the expected failure is `TestShortHaltDoesNotProlongTheNextView`.

## Cost

Faulty validators that provoke an early reason can shorten four views of a slow network, and then three of four. After a quick view change, a network whose blocks alone are slow is
not taken to be overloaded, so it can lose those views too.
