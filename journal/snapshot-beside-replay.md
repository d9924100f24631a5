# A restore chose a snapshot, and then replayed

**Problem.** Six of seven validators were restored from backups that lacked 2.9 million transfers. The next block took 21 to 27 s, and the promise is 16 s.

**Wrong guess.** The choice between replay and snapshot seemed to be at fault, because a node probed only for a gap of over 32 blocks. The logs showed that every node
started the 46 MB snapshot within a second, and never finished it. Replay passed it first, at one block per second.

**Causes.** The only source read and checked a whole 1 MiB chunk for each 64 KiB part, on a lane that may work for a third of the time. And the replay that continues
beside a download, so that a false snapshot cannot stop a node, had one piece in flight without any pause. With a short round trip, that is nearly full speed.

| Seven nodes on three crowded cores | Seconds to the next block |
| --- | --- |
| Before | 33.6 |
| A pause of 4 slots between replayed ranges, alone | 33.8 |
| A cache of 32 chunks at the source, alone | 15.9 |
| Both | 9.5, 7.1 |

These are single runs. The pause alone gains nothing, since the source is then the limit and replay no longer helps. The probe now also starts for a short gap
whose blocks are large, which this case did not need.

With incarnations, the same case waits for an operator unless one validator is still registered, because all seven have rebooted. With a persistent digest store on the
intact node, it takes 9.1, 9.6 and 9.1 s.

**Not built.** Nodes could pass on the parts of a snapshot that they are still downloading. One source would then send it once, and not once per node. That matters
when hundreds of nodes are restored beside a few intact ones. Today a node becomes a source only after it has installed the snapshot.

## When all sources fail

One of 27,600 seeds had no finality for 25 s. A validator that the quorum needed had proven a cheaper snapshot, and both sources then failed. The pause still applied, so healthy
peers delivered one range per 5 slots.

| The pause is suspended while | Result |
| --- | --- |
| No source `isReliable`, or no part has arrived | Fails `TestReplayPausesBesideACheaperSnapshotThatNeverArrives`, whose only peer is the source. Replay would compete for that peer, as above. |
| No source is connected | Not tried: a silent source stays connected. |
| No part has arrived for 2 slots, and a peer that is not a source claims the next block | Chosen. That test is unchanged. |

In `TestReplayFromOtherPeersResumesWhenAllSnapshotSourcesFail`, the node replayed 24 of 101 blocks in 4 slots before, and all of them now, with a silent source and with a disconnected one.
The download keeps its parts, and the next part restores the pause. The original seed no longer draws this case.

**Cost, not measured.** On an own link so slow that no 64 KiB part completes in 2 slots, replay competes with the download. A source that sends one part every 2 slots still keeps the pause.
