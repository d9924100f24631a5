# The backlog beyond the budget kept the network slow

## How it showed

The first runs of [the bound on lag](bound-on-lag.md) on separate machines had 640 validators with half a core each, on three sites. Two or three of the 40 machines lost over half of their CPU time to their hosts,
so over a 32nd of the stake was nearly always one block behind at the seal, and blocks stayed at the floor. Finality held. But a settled transfer cost 35 µs instead of 14, and new payments failed for 30 s after a burst.

## Causes and fixes

| Measurement | Cause | Fix |
| --- | --- | --- |
| Up to 21 MB of verified batches waited for blocks of 4.4 MB. | The budget limited the order and not the publishing. The disseminators' windows followed the rules' limit of a block, so the slow validators received and verified the whole offered load. | At the budget, all windows add up to three quarters of a block. |
| A block had 600 to 770 batches of 6 KB. | Congested ingress nodes have one bundle in flight, and each bundle with a backlog behind it started a round. More batches took more CPU time, which was the congestion. | At the budget no batch is urgent, since none can reach the open block. |
| Nodes held 85 MB, while their limits added up to 11 MB. | Each node had a reserve of 164 to 256 KiB for small members. Refused clients try other nodes, so every node had many small members. | The reserve is the node's floor, and at the budget the floors add up to half a block. |

Batches that arrive between a seal and its finality count as a backlog only beside as many older ones. Otherwise a healthy network whose blocks are final after half a slot would give up its urgent rounds.
Windows of half a block were tried first. They left blocks 2% below the floor in `TestFalseClaimsOfLagLeaveTheFloor`.

## Results

4,000 transfers/s, with 60,000/s from 30 to 50 s and from 80 to 100 s. The site with 30% of the stake is cut off at 82 to 85 s, for 40 s or more. Each row is one run, on another cluster, with windows of half a block.

| Build | IFMA | Longest gap, s | Blocks final after their slot, s | Most pending at all nodes, MB | New payments from 10 to 30 s after the first burst |
| --- | --- | --- | --- | --- | --- |
| 6412435f, in earlier runs | | **31** and **16.7** | | | A median of 8 to 27 s |
| The bound alone | Yes | 7.4 | 1.3 to 7.3 | Not fully logged | Half got no receipt |
| With the first two fixes, and the reserve for small members | Yes | 3.8 | 0.4 to 3.3 | 85 | Most got no receipt |
| With all three | No | 5.1 | 1.2 to 4.9 | 42 | A median of 21 s, and then 6.3 s; a quarter to a third got no receipt |

**The goal of a p99 of 4 s from 10 s after a burst was missed by far.** These five causes were suspected. [The next entry](retries-crowded-out-new-payments.md) found others, and meets the goal.

1. An idle node admits up to 32 MiB, and learns of the overload only from waiting batches. The first three seconds of the burst therefore leave ten blocks of backlog.
2. A client leaves its node after three slots, and the next node refuses its retry before it looks the ID up. So transfers settle whose receipts nobody fetches, and in the third run clients finished under half of what blocks settled.
3. One retry always passes a node's allowance. With 448 nodes, that is 2.2 MB per block where the allowances add up to 0.6 to 1 MB.
4. A lag of one block already cuts the budget by an eighth, although such a validator costs a quorum under a slot. Holding the size instead was not tried. The log's `lag=3` is this case, and not three blocks.
5. From the floor, blocks need ten slots to reach five times that (`TestRateReturnsWithinFiveSlotsOfALag`). The allowance of retries follows those small blocks too.
   After a halt of 14 s at 48,000/s with two slow validators of seven, p99 was 64 s against 19 s at 6412435f, in one crowded run each. With equal validators it was 21 and 22 s.

## Tests

`TestDisseminatorsLeaveLessThanABlockWaitingOnceTheBudgetIsReached`, `TestBatchesThatArriveAfterTheSlotAreNoBacklog` and `TestManyNodesTogetherAdmitAtMostTwoBlocksOfAReachedBudget`.
A simulator test with ten validators showed almost none of this: with four ingress nodes, their own limits already bound the backlog.
