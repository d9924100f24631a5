# Networks that are short of CPU time

## Problem

1,000 validators with half a slow core each were 78% busy at 12,000 transfers/s (77384423). The [first account](where-the-time-goes.md#faults-among-1000) said that cutting off a site
caused eight era changes, and that the network never recovered. A network without spare CPU time should become slow, and then recover.

## What the logs show

That account was wrong in both points. Times are from the start of the load, which lasted 170 s.

| Time, s | Event | Blocks |
| --- | --- | --- |
| 46 to 76 | The site with 30% of the stake is cut off. | No era ends. Blocks take 2 to 10 s. |
| 111 to 125 | Its 280 validators start after a power loss, and replay the chain. | 2 to 7 s. The block at 136 s ends the first era. |
| 141 to 162 | All 1,000 restart. Those 280 are still candidates. | |
| 165 to 198 | They catch up in groups of up to 100. **Each block registers some, and so ends its era.** | 6 to 7 s, and about 4,000 transfers/s |
| 200 | The generator gives up, 30 s after the load. | |
| 204 to 226 | No era ends. | 3 s, and about 8,000 transfers/s, beside the copies of retries |
| 226 | The backlog is gone. | 2 s |

The guesses were leader suspensions, and validators that lose their incarnation under load. Neither occurred: after the restart, each of 984 validators became `active` exactly once.
So the eras did not sustain themselves. Their number is bounded by the rebooted validators.

| Cost of one era change there | Measured |
| --- | --- |
| The empty first view, which all time out | 0.8 to 1.6 s; 0.2 s on idle machines |
| The next leader starts late, and seals | 1.2 to 2.3 s later; 0.9 to 2.0 s in the following views of one era |
| Keys and proofs | None: the set is the same. |
| Dials to the new leaders | Not visible in these logs |
| **The reports on waiting batches are lost.** | Below |

## The one feedback loop

A late leader seals before a quorum can [report](full-links.md) which batches it holds. So each validator hands its last report to the next two leaders. After the end of an era, those two never lead.
The new leader could then order only the allowances, which are half of what recent blocks took. A small block lowered the next one's allowances. Blocks 77 and 81 got their reports in time.

| Block | 76 | 77 | 78 | 79 | 80 | 81 | 82, in the era of its parent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ordered batches | 185 | 1,049 | 529 | 533 | 290 | 1,157 | 1,060 |
| Announced batches without a quorum's reports | 1,190 | 128 | 2,332 | 2,859 | 3,768 | 1 | 0 |
| Verified and left waiting, MB | 12 | 15 | 20 | 24 | 32 | 27 | 24 |

| Option | Verdict |
| --- | --- |
| **Once a block turns out to end its era, the report also goes to the next era's first two leaders.** | Built. They are connected already, and it precedes the votes. |
| Send it on entering the new era | It would race with the timeouts that open the leader's view, and validators that have just caught up complete those. |
| Leaders register at most every other block while there is a backlog | Not built. It would save about three first views of 60 s. With 70% registered, each registration also shortens the wait for a quorum. |
| Use an era's first view | [Unsafe](permits-and-recovery.md) in version 4, and not examined again for version 5. |

In `TestBacklogBeyondTheAllowanceSettlesIfEachBlockEndsItsEra`, 179 transactions were left after two blocks, and now none is. **A gain under load is not shown.** The simulator had 24 validators at 10,000/s
with 0.07 cores each, which is nearly their capacity. A site lost power, and started one host every 3 s. Its reports arrive in time, so the runs differ only by chance.

| Seed | Before: settled per second, p99, longest gap | After |
| --- | --- | --- |
| 0 | 10,000, 5.8 s, 4.7 s | 10,000, 8.4 s, 4.7 s |
| 1 | 8,622, 20.4 s, 5.6 s | 8,491, 45.1 s, 7.5 s |

With seed 1, goodput stays at 57 to 70% until the load ends. Returning hosts and refused retries use the little spare time.
A first pair of runs had shown 4,700 against 7,500/s. It came from a bug of the simulated client, which made a host forward a final transfer for good.

## Far below a core, the network does nearly halt

`scenarios/640/partitions.toml`, `failover-pairs.toml` and `second-hosts.toml` stalled for 30 to 170 s on 32 crowded cores (c5230ec8), and recovered when their load ended. No answer was wrong.
With 160 validators at 500/s, `partitions.toml` does the same.

| 160 validators, one run each | The lab's share of the CPU time, before and in the stall | Settled of 76,087 | Longest gap |
| --- | --- | --- | --- |
| 4 cores, shared with the lab | 23%, 39% | 4,312 | 40 s |
| 4 cores, and 2 more for the lab | 14%, 37% | 5,167 | 45 s |

The nodes' profile in the stall is flat: 18% is the API, 8% receives batches, 7% executes and 6% verifies. The load exceeds their capacity, and nothing reduces it.

- **Admission has floors in bytes.** A node accepts 256 KiB in a stall. For a core that is negligible, and for a fortieth of one the sum is minutes of work. A block that takes three slots also counts as the end of a stall, and not as an overload.
- **Clients share the cores.** Each probes its node, and one or three others, while a block is overdue.
- **A slow instance of a pair loses all connections.** Once its standby has given up on it, each peer closes the connection after one late probe, and dials again. One instance fell from 748 peers to 29 within 12 s.
  Such pairs kept replacing each other, over ten eras.

| Attempt | Result | Kept |
| --- | --- | --- |
| Forward nothing in a congested stall while two blocks' worth of batches is unordered | In the simulator with 0.007 to 0.02 cores, the longest gaps of five cases were 73, 9, 104, 52 and 55 s, and with it 49, 9, 94, 44 and 48 s, in runs that were 10 s shorter. | No |
| Only the next three leaders, and nodes in an uncongested stall, probe a primary for its second host | With 128 simulated validators, 45% fewer presences while the pairs are cut from each other. But twice as many envelopes in the non-transitive partition, because the others keep the silent instance and search for relays. | No |
| A collector times out once its own timeout would complete the quorum | Not built. It can end a slow view that would succeed, and saves under a slot. | |

The simulator halts too with a hundredth of a core, but proves little there: it charges execution by the bytes that arrive, compressed or not.

This stays a known issue. The likely remedy is floors that follow the measured speed of execution.

## The files with 640 validators

One run each on the 32-core Xeon. At c5230ec8 it also built and tested, and at 837373c4 it was idle. No run broke a safety promise.

| File in `scenarios/640/` | Commit | Result; longest gap with a quorum, slots |
| --- | --- | --- |
| `power-cut-with-absent-persistent` | c5230ec8 | Passes; 3.32. No validator was `active` early. |
| `mass-restore` | c5230ec8 | Passes |
| `failover-pairs`, `second-hosts`, `partitions` | c5230ec8 | **Fail**, with gaps of over 15 slots. They lack the receipts of 68,000 of 68,000, 51,555 of 85,000 and 48,495 of 76,087 transfers. |
| `fork` | 837373c4 | Passes; 2.76 |
| `exit-race` | 837373c4 | Passes; 2.23 |

`bad-release`, `power-cut-persistent`, `power-cut-with-absent` and `random-faults` did not run at these commits, and neither did `256/power-cut-persistent`.
