# Retries crowded out new payments among 640

## How it showed

[The first runs with the bound on lag](backlog-beyond-the-budget.md) left new payments a median of 21 s after a burst, and a quarter had no receipt. A steady 25,000/s fell to the floor.

The simulator had shown none of it, because its clients have no throttles and no failover. So the next runs used real processes at a tenth of the size: 64 validators on five cores,
a tenth of the floor, a forced lag, 400 transfers/s, and fifteen times that for 20 s. Each node then has the load of one among 640. The lab's record of each attempt gave the causes.

## Causes and fixes

| Measurement | Cause | Fix |
| --- | --- | --- |
| 80% of the settled transfers entered through another node than their member's. | A refused request went to another node, although all were full. There it needs keepers' attestations and a bundle of its own. That cost caused more lag, and so a smaller budget. | A refusal at the budget is `network_wide`. The client stays, except for every eighth attempt, which bounds a false claim. |
| Half of the new payments still went elsewhere 30 s after the burst. | Any failure at any node restarted the wait before the client returns to its first one. | Only leaving the first node starts it. |
| Clients sent 3,500 refused retries per second, for 70 admitted ones. | A success after two slots without one counted as the end of an outage, and released all waiting retries at once. A small member's successes are always that rare. Abandoned attempts also counted as admitted. | A `network_wide` refusal shows that there is no outage. Each failure of a refused call counts as a refusal. |
| A new payment that was refused once got no receipt. | Its retry waited in the client behind the whole burst. | The newest call retries first. The oldest ones are late anyway, and may expire. |
| Retries kept blocks at their budget, so new payments were refused. | Only a node that had itself refused in three blocks limited retries, and one request always passed. | Blocks at the budget start the allowance at every validator, and the excess of a request is a debt of the next slots. |
| With that, blocks were only 68% full while retries waited. | The allowance aimed at half of the overload's block, which suits full links. | Under a budget, it aims at 7/8. |
| After a lag, blocks needed ten slots to grow fivefold. | Growth was 9/8, whatever the slack. | It is 3/2 while the slowest validators finalize early. |

The generator had a part too. With 16,384 open requests it sent new payments to other nodes, and then not at all. Its limit is now 262,144.

| The model, one run each | New payments have a p99 below 4 s from | Block size while retries drain | Refused retries per second | Entered elsewhere |
| --- | --- | --- | --- | --- |
| Before | 16 s after the burst, and not in two later slots | 100% of the budget | 1,240 | 80% |
| Staying, the order of retries and the allowance | 8 s | 68% | 2,140 | 23% |
| Also the throttle and 7/8 | 6 s | 96% | 970 | 6% |

## 640 validators

[performance.md](../docs/performance.md#overload) has the table. One network carried the three loads in turn, on 40 machines with IFMA, of which one lost 38 to 57% of its time to its host.
Packets had up to 60,000 bytes. Every shard's check of receipts and balances passed. 2.5% of the transfers of the two large bursts were still refused when the load ended, 40 s after the second.
These machines differ from those of the earlier runs, so the gain in rate is not measured apart from them.

After the first burst, 3% of the validators were up to 16 s behind, and needed 45 s to catch up. Their stake was within the tolerated 32nd.

In the burst of 40,000/s, its first block of 11.8 MB left validators behind, and the budget fell to the floor. It then grew by only 9/8, because the first rule for slack needed all answers half a slot before the seal,
which three sites with one cut off cannot give. The rule now counts from the leader's own finality.

A second cluster ran the same loads at f724fc00, with that rule, the pacing below and [smaller windows](outage-at-the-start-of-a-peak.md). Goodput then stayed above 25,000/s in all three bursts,
and 97% of the validators within 3.3 s of the first. The steady 25,000/s had no refusal before the cut; the first cluster had 3.7 s and some refusals in its first 20 s.
[One load machine](client-abandoned-its-backlog.md) missed the goal.

## Pacing

`TestBacklogOfATenfoldBurstDelaysNoLaterTransfer` then failed by 0.08 s, and so did 5 of its first 12 seeds. The late payments had all been sent just after a block.
Each node renewed its allowance then, and the waiting retries took all of it at once, which filled the links for a second.
The allowance is now released over three quarters of the slot. 17 of 18 seeds pass, with 2.5 to 2.8 s; one has 5.7 s, from the burst's own backlog in a node's queue. The first runs among 640 preceded this.

## Not built

| Option | Why not |
| --- | --- |
| Holding the size after one block of lag | While the slowest validator has a backlog it is busy, so the mean rate is its capacity either way. Only slow regrowth loses rate. |
| Growth that accelerates with each block | By calculation, the lag reaches 2.7 slots in every cycle, against 1.7. |
| Avoiding nodes that have recently refused, without a field in the answer | Other nodes admit a member as a small one, so much would still enter there. |
| Retries in order of arrival within one `Pay` | Through minutes of overload, 49,152 of a file's 600,000 rows expired, and 93,184 with this. A client of 6412435f beside it had 10,240 and 2,048. One run each. |

## Tests

`TestClientRetriesAtItsOwnNodeWhileTheNetworkIsOverloaded`, `TestCallStaysWithItsNodeInAnOverloadOfTheNetworkButEscapesAFalseClaim`, `TestFailuresAtOtherNodesDoNotPostponeTheFailback`,
`TestRareSuccessesDoNotReleaseTheBacklogAndANewCallOvertakesIt`, `TestRetriesOfManyNodesStayBelowTheBudget`, `TestAllowanceIsReleasedOverTheSlot` and `TestRateReturnsWithinFiveSlotsOfALag`.
