# Late finality and late transfers

**Found by** random runs and runs of 640 validators. The first is [fixed](skipped-views-ran-to-their-timeouts.md). The others were left open, with expected failures.

| Symptom | Cause | Test |
| --- | --- | --- |
| About one random run in 150 has a gap of over 4 slots. | In the one that was traced, an outage had raised the timeouts to over 2 slots, and a recovering validator skipped its views. A script shows the gap if a faulty validator then withholds its approvals. The other runs were not traced. | `TestFinalityResumesWithinOneEpochAfterAnOutage` |
| A transfer waited 30 s while blocks were finalized (seed 75779 at b0a964c). | The run had a tenth of a core per node, and reduced sizes, so that a disseminator's allowance was one batch. After a stall, held batches stayed unordered until their transfers were forwarded again. With the default allowance from the stall's end, the same run passes. | `TestBacklogSettlesInTimeWithoutOrderReports` |
| Gaps of 4 to 15 slots, and a slow mesh, after a restart of 640 on shared cores. | The validators lack CPU time. The simulator shows the gaps, but charges nothing for handshakes. | `TestRebootedNetworkFinalizesInTimeOnSlowCores` |
| No receipt from genesis for 70 s after such a start with 36,500 eras. | The prover keeps its sets only in memory, and derives them from all era proofs. | `TestFirstProofAfterAStartDoesNotReadEveryEra` |

## Full links

One of 6,000 random runs exceeded 4 slots, with 4.2. Seven validators on 2 Mbit/s links exchanged vote checks after a flood. Probes became overdue, and envelopes were then the most frequent
message: 1,043 in 8 s. Two views ended because a Byzantine validator skipped them while correct ones seemed down, and the third took 1.5 slots. It is [fixed](vote-checks-prolonged-a-stall.md).

## A slow leader that the quorum needs

Seed 1404 at commit 00413b0 has a gap of over 4 slots. A leader was cut off, three validators were restored, and the next leader had a link of 100 kbit/s and was needed for every quorum. Two views that others skipped
ran to its timeouts. Counting its peers' skip claims again did not change the run. It is open, as a case of slow leaders after an outage.

## Faulty leaders in a row

`scenarios/faulty-leaders.toml` exceeded 4 slots in one CI run beside other work. Its leaders differ between runs, and the gaps that were inspected had two or three faulty ones in a row. At a load of about 110 on 32 cores,
3 of 20 runs failed at commit 58f160d, and 3 of 20 at cf523ec. With a raised priority, none of 32 failed, and the longest gaps were 3.79, 3.60 and 3.58 slots. So an idle machine can fail it too, rarely.
