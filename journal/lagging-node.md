# A busy member's node lags

Among 160 validators at 100,000/s, [most of the slowest 1%](where-the-time-goes.md#with-the-rate-machines-are-busy-and-the-tail-is-one-members-node) came from one member whose node fell behind.
The [first fix](overload-delay.md#a-failover-is-no-overload) had only unit tests. `scenarios/wan/lagging-node.toml` gives the busiest member's node a slow disk, a pause of 8 s, and a slow link.

## What real processes showed

With 15 validators at 30,000/s, the client left the paused node after 1.1 s, and the next node admitted all of it. But the worst p99 was 11.8 s, because that node could not get the attestations for 12,000 IDs per second.
The paused node was also one of the five archive nodes, so three of the other four had to answer for each bundle within a second.

| Cause | Change |
| --- | --- |
| Once two keepers were late, each collection asked all others, the paused one too. Its requests stayed in the resolver's window for seconds, so the rest became late as well. This was found by reading the code. | A keeper that has sent nothing since a late request is asked only if the late ones cannot suffice. |
| The client moved the whole load to one node. When that refused a transaction for lack of a keeper, the load moved on to the next, and choked that. | A node other than the first gets at most 768 KiB of open submissions, while the next ones have less. |

The first change alone gained nothing that a run on crowded cores could show: 10.0 s. The lead for the second was that p99 was 3.3 s whenever refusals had spread the load.
What limits one node was not isolated. The IDs take about 200 KB/s on each connection, and CUBIC carries about 300 KB/s with a round trip of 80 ms and 0.5% loss. A keeper also answers one peer's requests one at a time.

## Results

The worst p99 of any 10 s, with nine validators at 16,000/s, of which one member sends a third. Single runs on eight reserved hardware threads of a busy machine.

| Commit | No fault | Slow disk | Pause | Slow link |
| --- | --- | --- | --- | --- |
| c5230ec8 | 3.2 | 4.8 | **12.0** | **8.6** |
| d5e42430: both changes, and an [allowance](restart-of-all.md#what-failed) after any overdue block | 2.9 | 3.8 | 4.6 | **11.4** |
| ae9ad94b: that allowance only after a stall | 2.7 | 4.3 | 4.0 | 5.5 |

At 30,000/s, those eight threads were saturated before the first fault, and many transfers never settled. The run with 15 validators was not repeated with both changes.

## What remains

- A node whose uplink is full still follows finality and answers probes, so its clients stay until it refuses or their requests have been pending for three slots.
- A client that lists only one other node cannot spread. That node's attestations then limit it.
- On full links no keeper counts as silent. Without that condition, the fixed seed of `TestBacklogOfATenfoldBurstDelaysNoLaterTransfer` had a p99 of 3.4 s instead of 2.9 s, and four other seeds were unchanged.
