# Overload: end the excess at its sender, and keep blocks on time

The targets: during a tenfold burst the excess is refused at once, goodput stays within 10% of its peak, also with retries, and p99 is normal within 10 s of the end.
[The earlier work](overload-backlog.md) missed all three. [performance.md](../docs/performance.md#overload) has the final runs.

Unless a line says otherwise, figures are single runs of four validators on one reserved Xeon core with IFMA, which settle 22,000 to 26,000 transfers/s. The rest of the machine was busy,
and two runs on different cores slowed down in the same seconds. So differences below 15% decide nothing.

## Where the excess waited

Load control saw one queue, the mempool. Debug logs of each block and the lab's history by second of sending showed five others.

| Queue | How it showed at 08817e49 | Signal now |
| --- | --- | --- |
| Late blocks | Each block took the whole pool, and was final 1 to 2 s after its seal instead of 0.1 s. A limit of 1.5 blocks keeps that delay forever. | The time from the seal to finality |
| The API's refusals | Each costs an HTTP request. At 3,000 requests/s that is a node's share of the core. | The client's share of refused requests |
| The sockets | The node admitted all that it could read, so it refused nothing. Requests waited up to 14 s unread. | Paced reads that stay full for 300 ms |
| The answers | `wakeCohorts` yielded after every 32 requests. On a saturated core a yield takes about 50 ms, so one block's answers took seconds, and held up the next blocks'. Settled transfers were answered as pending after 6 to 10 s. | None: the yields end after 400 ms |
| A full block | The leader orders more than fits, and the block skips the last batches. Those were often another member's. | Small bundles go first |

The rule is the same each time: no queue stands, and the excess ends at the earliest point that knows of it.

## The client

`throttle` replaces the client's retry budget. After refusals it lets through 1.5 times what was sent and not refused, for each node and member. Retries have one throttle for all nodes.

| Design | Result |
| --- | --- |
| A window of unanswered requests | Not built. It says nothing for a submission without a wait, and one wave of refusals empties it. |
| A limit on refusals alone | Not built. One wave at ten times the capacity would close it for several slots. |
| The rate doubles twice per slot after a slot without a refusal | The node saw no refusal, opened its pool, and got 8 MB at once. Single nodes' shares swung by a factor of six. |
| Refusals subtracted at full weight from a decaying sum | Late refusals erased the admissions, and the client sent a third of the capacity. |
| The factor grows as refusals fall below an eighth of the admissions (chosen) | One formula, and a few refusals limit nothing. That matters after a failover. |

**Alone, the throttle gained nothing in goodput**: 19,578/s against 19,842/s at 100,000/s offered, since those requests are large. It halved the p99 of refusals, from 2.7 to 1.3 s.

A caller with `MaxAttempts: 1` and its own retries then looked like new load. The node had never seen the first attempt, and after a burst a third of the new requests were refused for 25 s.
The client now remembers the calls that ended as overloaded, with the set that the node uses.

That made `overload-burst.toml` worse at first: 4,800/s after the burst. The node delays its refusals of retries, and the throttle counted them as admitted meanwhile, so it kept sending 2,000 per second.
A refusal that comes after a slot now subtracts its full cost. The allowance had also taken its own small blocks for the capacity. With both changes, p99 was 2.4 s from 20 s after the burst.

## The delay limit

If the cores were busy throughout a slot, admitting x% less makes the next block earlier by x% of a slot. So the limit is the delivered rate times 1 + slack/slot, where the slack is
the usual delay plus an eighth of a slot, minus the last block's. With the throttle, it raised goodput from 19,578/s to 24,220 to 27,830/s in four runs of its versions. Blocks were final after 0.1 to 0.5 s.
The gain probably comes from larger batches and fewer answers that miss their client's wait. It was not divided.

| Mistake | Found by | Change |
| --- | --- | --- |
| It ended after two blocks without a refusal | Throttled clients cause none, so it ended and started every few slots. | An overload lasts six blocks after a refusal. |
| It grew by n/64 in the nth timely block | The core idled for ten slots after each disturbance. | The same formula in both directions |
| It allowed no backlog, and restarted the retries' allowance | `TestBurstOnFullLinksKeepsGoodputAndFinality` fell from 8,803 to 7,455/s. | The backlog is added, and its own rule decides about retries. 9,010/s. |
| A delay of another cause shrank it in each block | A model fell to 10% of the capacity. | Reductions do not multiply, and a delay that does not fall for five blocks becomes the usual one. |

Late blocks alone set no limit, because a fault must not refuse ordinary load.

## A failover is no overload

On 160 busy validators, a member with 4,000 transfers/s left its lagging node. The others had delivered 600/s, admitted twice that, and its transfers took 30 s.

- A node may hold an eighth of a recent block while less than a block of batches is unordered. Every validator sees all batches, so that is a signal of the whole network.
- A forwarding window whose deliveries are prompt is in slow start, and does not count as blocked.
- Verification is behind if its oldest batch has waited long. Before, a long busy period sufficed, which is common at 80% load.
- A client spreads refused requests over eight nodes, and only refused retries throttle retries.

24 simulated validators did not reproduce the case. They refused 0.5% of a step to 60,000/s before, and none after, with a p99 of 3.4 instead of 2.9 s. These changes have only unit tests.

## Retries after the burst

The allowance of a node that had no retries ended after eight blocks, or grew unused. The next node's backlog then arrived at once: 3.9 MB, and a p99 of 3.4 s.
It now lasts 32 blocks, grows only while used, and grows slowly once all nodes together fill two thirds of the overload's blocks. Cutting it after each late block was worse, since noise kept it at its minimum.

## Small bundles first

`TestBacklogOfOneMemberDelaysNoOther` failed for 9 of 60 seeds. The README blamed the disseminator's window, but in most cases the transfer had been ordered, and skipped by a full block.
With small bundles in batches of their own, and those first in a leader's part, 200 of 200 seeds pass. This applies only while blocks are at the rules' limits.
A transfer that shares a large bundle for the archive nodes with the backlog can still be skipped with it.

## What is still missed

- Default retries keep 88% of the goodput in the mean of three runs, and 75% in the worst pair. Their refusals' p99 rose from 2 to 3.5 s, which was not traced.
- `overload-burst.toml` settles about 13,000/s in its burst. The rule for a standing queue cut the p99 of refusals from 10 s to under 3 s, and the peak RSS from 800 to under 550 MiB, but raised no goodput.
- A flood on a node with one core leaves other members a p99 of 3.2 s. The 3.5 s of an earlier run on two cores did not recur with either commit: the worst were 2.97 s before, and 2.70 s now.

## Not built

**Refusing before the body.** An HTTP/2 client has sent up to the stream's window before any answer, and `x/net/http2` cannot widen one stream's window. A small one would limit each upload to a window per round trip.
The node does refuse by the first item now. A transaction of 1,000 transfers exceeded the 16 KiB prefix, so each refusal had decoded and hashed all of it: 30% of a flooded node's profile.

## An allowance that sustained itself

After a power loss of 1,000 validators, one member's 6,000 retries did not drain in 45 s, on an idle network. Its node had been congested for three blocks that delivered almost nothing, so it took that for its capacity,
and the allowance grew by a percent per block. The client followed the node down to 60 requests/s. Before the allowance lasted 32 blocks, the same would have happened: it ends only without refusals.

Now a block below 256 KiB gives retries at least that much, and the allowance doubles while blocks are below 1 MiB or a third of the overload's. The client's rate for retries doubles in each slot without a refusal.
Unit tests drain that backlog in three blocks at the node, and within five slots at the client. The run with 1,000 validators was not repeated for this entry.

## Retries fill two thirds of the capacity

After an overload, links and cores stayed idle while clients held refused transfers. The allowance doubled only up to a third of the overload's block, and then grew by under 1% per block.
It now grows in proportion until blocks have half that size, or 1.5 MiB. With 60% and 2 MiB, three seeds of the burst on full links gained 0 to 4%; the chosen values were not timed alone. The plateau near two thirds remains, because [faster growth](overload-backlog.md) delays new transfers.

Single runs of `scenarios/long/`, with four hardware threads for the load and the validators together, on a busy Xeon:

| File | c5230ec8 | 65b45c6a |
| --- | --- | --- |
| `overload.toml` | Not run | 20,543/s; refusals take 0.6 s |
| `overload-flood.toml` | Not run | 18,633/s; 1.2 s |
| `overload-burst.toml`, in the burst | 8,287/s; 3.2 s; a p99 of 2.4 s afterwards | 9,281 and 10,363/s; 3.4 s; 2.5 and **9.8 s** afterwards, which was not traced |
| `tenfold-burst.toml`, in the burst | 17,576/s; **fails** with 4.05 s afterwards | 19,631/s; **fails** with 3.35 s afterwards, against a limit of 3 s |

24,000/s is not the capacity for `overload-burst.toml`. Its requests have 20 transfers, mostly of members without a node, and a steady 17,000/s of those settled only 14,400/s.
Nearly all of its requests are retries, and two thirds of 14,400 is about what it settles.

With default retries, slow refusals were almost all of whole requests, so they did not wait for an admitted part's block. Their median was 0.9 s and their p99 5 s. The likely cause, not confirmed, is the wait for a quarter of a core.
