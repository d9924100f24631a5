# A restart of all validators

The goals, at 12,000 transfers/s with 10 million accounts on three sites: a p99 of 6 s in the worst 10 s if all processes are killed and start 1 s later,
and of 10 s after a power loss of 3 s. [1,000 validators](where-the-time-goes.md#a-restart-of-all) had 16 to 24 s.

## Where the time went among 1,000

Run C's logs, records and CPU samples. Times are seconds after the last seal, at the median validator.

| Until | What happened | Cause |
| --- | --- | --- |
| 0.9 to 1.7 | The processes are killed. | The phase of the slot decides up to 2 s of the result. |
| 2.7 | They start. | |
| 3.8 | The snapshot and its increments are restored. | CPU time, a third of it page faults |
| 4.9 | 17 blocks are executed again, and the API opens. The last node does so at 10.2. | An increment followed only each 400,000 transfers. Signatures were not checked again. |
| 5.6 | A quorum has answered the first query, and the node admits transfers. | Dials, and the wait for the slower 70%. The history index reads up to 19 blocks again meanwhile. |
| 6.4 | Three views time out, because their leaders have not started or connected. | The backlog flows meanwhile, so this costs little. |
| 7.3 | The first block is final, with 5,600 transfers. About 70,000 wait. | |
| 8.8, 10.9, 12.6 | Blocks of 25,000, 51,000 and 39,000 are final. | Bundles waited 1.1 s at the median, and up to 2.2 s, at a few disseminators. |
| 23 | The last 3% have receipts. | Nodes had refused them as overloaded, and their clients had throttled. |

A restarted node took its network for idle. It admitted a thousandth of a full block, and chose among as few disseminators as an idle network uses: one had 126 of the 490 logged bundles.
Half of the backlog reached another node than its member's, so it needed attestations from peers.

A wrong guess was that the network could settle ten times the rate. The machines were 70% busy while 25,000/s settled, so a backlog of 6 s takes them about 3 s more.

## Changes

| Change | Gain |
| --- | --- |
| **The allowance for a stall.** After a restart, or three slots without a block, a node that was not overloaded may hold twice a recent block for seven blocks. **A start reads its last block's size.** | Simulator, 100 validators with half a core: a p99 of 17.4 s with transfers that never settled, and then 5.7 and 7.5 s for two seeds. Not divided: the allowance needs that size. |
| **An increment follows each 80,000 transfers, and increments continue after a restart.** Before, a restarted node wrote none for up to 32 blocks. | A start executes 1 to 4 blocks instead of up to 17, or 39 in a chain without increments. That took 1.15 s among 1,000. Nine validators with a core each now open their API 0.2 s after the restore. |
| **One poll for all calls of a client.** While no node serves, it asks for their status. Then it sends all calls to one node, the first if that serves within 0.4 s, and the oldest first. | A third of the failed attempts, or fewer. The busiest member's backlog reached its own node. With crowded cores, a first version gained nothing in p99, because the calls' own retries preceded the poll. |

## Results

`scenarios/wan/restart-all.toml`, on reserved hardware threads of a busy Xeon, which also ran the load and the emulated links. Each pair is one run: the worst p99 of any 10 s after the kill, and after the power loss.
The phase of the kill in its slot differs between runs, and moves a result by up to 2 s.

| Validators; threads | c5230ec8 | With the changes at the node | With the client's too |
| --- | --- | --- | --- |
| 24; 12 | 16.7 and 15.9 | 10.5 and 13.6 | 10.6 and 10.4 (65b45c6a). An early version had 10.4 and 14.3. |
| 9; 12 | 7.0 and 10.1 | | 6.0 and 10.2 (65b45c6a). An early version had 4.7 and 9.8. |
| 9; 8 | 8.5 and 11.8 | | 7.1 and 13.2; 10.1 and 9.1 (a4dcacfe). An early version had 9.9 and 10.7. |

**The scenario fails its limits.** With 24 validators on 12 threads, the starts and the backlog need more CPU time than the goal allows. With nine, the gain is within the noise:
each is a disseminator and has a ninth of the load, so the old admission refused nothing on 12 threads. Every transfer had its receipt in all runs.

The run with 6.0 s, in seconds after the last seal:

| Until | What happened |
| --- | --- |
| 1.1; 2.1 | The kill; the start |
| 2.9 | The snapshot and four increments are restored. |
| 3.1 | Two blocks are executed again, and the API opens. |
| 3.5 | The first query ends, and the clients resume. |
| 4.0 | An empty block is final. |
| 5.1 | 10,600 transfers are final. At that seal, 5 MB were at the leader, but a quorum had not reported them. |
| 6.2 | The other 58,000 are final. |

## What failed

- **The allowance first started with any overdue block.** At the start of a burst on full links, blocks are overdue too. Each node then held two earlier blocks, and `TestBacklogOfATenfoldBurstDelaysNoLaterTransfer`
  had a p99 of 6.4 s. A [node with a slow link](lagging-node.md) also kept its clients for longer.
- **It also counted missed slots by the blocks' slots.** After an outage of 2 s the first block takes the next slot, so it saw none.
- **The resumed backlog was not spread.** Every node had failed recently, so none qualified as a [substitute](lagging-node.md). 4 MB waited at one node for its attestations, for up to 6 s.
- **Retries waited 4 to 8 s during an outage, and only the poll woke them.** A node whose status is unavailable was then found late. Any successful retry now ends the outage.

## What remains

| Part | Option | Why it was not built |
| --- | --- | --- |
| The first block is nearly empty, and the second waits for its slot's end. | Give the first block an earlier missed slot, so that the second can follow at once. | It changed nothing in six simulated outages of 2 s, which leave no such slot. For longer ones it may save a second, but block time would lag. |
| A busy member's backlog stands in its connection for over 300 ms, and the node refuses a part as overloaded. In one run, the oldest transfers came a block after the rest, probably for that reason. | Exempt the allowance for a stall from that rule. | Found too late to test beside an overload. |
| The restore takes 0.5 s of a fast core, and the history index 0.2 s. | Huge pages; smaller memtables | [Earlier runs](cpu-memory-costs.md#huge-pages) found no gain from the first. The second costs merges all the time. |
| Dials and the first query follow the restore. | Overlap them with it. | With one core, that saves only their round trips. |

Among 1,000, the start, the first query and the drain still add up to an estimated 8 to 10 s.
