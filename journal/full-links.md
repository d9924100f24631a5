# Batches on full links

## Problem

At 469af79, 64 validators on three sites needed 16.3 Mbit/s each for 12,000 transfers/s, and collapsed on links of 25 Mbit/s. A leader could order any amount
that the others then had to fetch in its view. One faulty disseminator with 0.014% of the stake caused the same by giving each validator other batches.

## Bytes per transfer

500 generated batches, 640 members with skewed traffic, one run on a busy machine. A transfer has 160 bytes, of which 64 are its signature.

| Encoding, 110 transfers per batch | Bytes | Encode, µs | Decode, µs |
| --- | --- | --- | --- |
| Zstandard, fastest, dictionary of keys and names, no entropy coding (kept) | 92.0 | 1.3 | 0.2 to 0.3 |
| The same with entropy coding | 92.0 | 1.7 | 0.2 |
| Zstandard, default level | 92.0 | 2.3 | 0.2 |
| S2 with that dictionary | 95.6 | 1.7 | 0.2 |

A codec with member indexes would give about 88 bytes and decode faster (estimated, not built). It would have to know every transaction format, and
Zstandard was a dependency already. Signature and key cover the uncompressed form, so a node with another dictionary can always fetch that form. The dictionary
has a 128-bit ID, because a member could choose a key that collides in the frame's 32 bits, and correct relays would then look like forgers.

With 640 processes on one machine at 500/s, decompression cost as much as all batch signatures, so small blocks at one site are not compressed.

## What a leader may order

| Design | Result |
| --- | --- |
| One window over the ordered stream, with cumulative reports | Not built. A private batch of 1 MiB fits any useful window, and takes seconds to leave the leader. |
| An allowance per disseminator; cumulative reports after execution (e96bf7f) | Passes the faulty-validator tests. One late batch holds back the reports on all later ones. |
| The same with a bitmap of held batches (kept) | p99 3.35 to 3.7 s against 3.45 s at 25 Mbit/s: no measurable gain. It is shorter, and does not depend on the slowest batch. |

The wrong guess was that the allowance caused the latency. A log of each seal showed nothing waiting at the leader in 11 of 12 blocks.

Validators at first fetched announced batches from the leader too. In the simulator, 2 MiB of private batches per view then filled its 25 Mbit/s link, and 5 blocks took
7 views. They now fetch those only from each other.

## Steps, on 64 one-core machines

Three sites, 80 ms, 0.5% loss, CUBIC, 1,500-byte packets, 12,000/s. One run each, of 30 to 110 s. Other changes landed between the runs, so only the steps marked
"alone" compare like with like.

| Link | State | p99, s |
| --- | --- | --- |
| 25 Mbit/s | Compression, allowance, one root per site, batches of 20 KiB | 6.6 before a site's cut, 10.8 during, 42 after. Congestion also started relaying. |
| 25 | Later catch-up and admission changes, no fault | 3.5 |
| 25 | Bundles spread over more disseminators; repairs back off; relaying ignores congestion | 3.0 to 3.3 throughout the cut and the return |
| 40 | A batch is sent as soon as it is full | 2.4 to 2.5 |

One site had three of the first 16 disseminators. One of them signed 2.5 of 8.8 Mbit/s, and sent each batch four to eight times. After the change each of 16 signed
0.45 to 0.6 Mbit/s. A validator received 8.6 to 9.1 Mbit/s, of which 0.1 were repairs.

CUBIC's window on a connection between sites was 4 to 7 packets on congested links, so a batch of 11 KB takes two flights. Larger batches were not tried again.

## Overload

| 12 Mbit/s, 12,000/s offered | Transactions delivered, Mbit/s | Blocks | Seal to finality, median |
| --- | --- | --- | --- |
| The quota only | 5.0 | 10 in 25 s | 1.5 s |
| With paced forwarding (alone) | 5.7, or 7,760 transfers/s | No slot missed | 0.9 s |

Each block freed every node's quota at once, and waiting clients refilled it within milliseconds. The burst delayed segments past the leader's limit, the view failed, and
the links were then idle until the next block.

A congestion window at the disseminators was considered and not built. Acknowledgments from the trees' leaves let a third of the stake close it. Probe delays
include CPU waits, and would throttle a busy core's node to the floor. The roofline at 12 Mbit/s is about 10,300/s, so such a window could gain a third at most.

## Congestion windows after all

The estimate above covered steady overload only. In a burst, disseminators published up to half a full block as fast as they could verify it. It waited inside the connections, where probes do not see it,
and delayed segments, reports and votes until views failed. The measurements of these steps were lost in a restart of the machine, so this table has only the causes from their commits, and no gain per step.

| Commit | Change | Cause |
| --- | --- | --- |
| 657cef8 | A view's last report goes to the next two leaders. | A late leader sealed before a quorum had reported, and ordered only the allowances. Its successor started without reports, and the backlog grew through its own retransmissions. |
| a904b17 | One delay-based window type for forwarding and for publishing. It replaces paced forwarding. | See above. Seven witnesses per batch, drawn by stake, answer the objection to acknowledgments from leaves: a majority of them is rarely faulty. The target delay follows the probes, so a busy core raises it. |
| 9f37a9b | A round is published within half of each sender's timeout. | Standbys and observers see no batches, expected the shortest round interval, and suspended correct disseminators. |
| 336540c | The backlog of a stall starts no overload. | The limit fell after a fault, although the links had capacity. |
| 2af0602 | Ordered and announced batches have separate limits on open inquiries. | Announced batches without a source held all of them. |
| a63b552 | Compression by field replaces Zstandard. | 82 instead of 92 bytes per transfer, and less CPU time at both ends. The estimate above was 88. |

In `TestBurstOnFullLinksKeepsGoodputAndFinality`, 24 simulated validators on 12 Mbit/s get 60,000/s for two slots. They settle 9,470/s, and the longest gap is 1.46 slots.

[performance.md](../docs/performance.md#full-links) has the runs of the result. The first four ran two at a time, on 16 of 32 CPUs each, and were 58% busy on average. They missed their targets:

| Link | p99 before, during and after, s | The same seed and commit alone |
| --- | --- | --- |
| 40 Mbit/s | 2.74, 5.34, 3.22, with one missed slot | 2.39, 2.37, 2.43 |
| 25 Mbit/s | 2.61, 2.68, 5.25; caught up after 86 s | 2.53, 2.47, 2.49; 31 s |
| Bridge | 3.35, 6.13, 2.75 | 2.29, 2.67, 2.31 |
| 12 Mbit/s | 7,150/s settled | 8,630/s |

The cause was not traced. Candidates are the shared disk, saturated cores after each seal, and the lag that nodes derive from the host's runnable threads.

**One relayed copy instead of two** for a slow peer under congestion was written against a relay storm, in which some simulator seeds were said to take over 20 s of their 24 s limit. It was not kept, because no
seed showed the fault any more: see [simulator.md](simulator.md#margins). The change was `|| (t.IsCongested() && !t.IsSilent(node) && !carriesBulk)` in the condition for one relay in `selectRelays`.

## Refused batches

A relay was charged for batches that the recipient refused, so eight blocked signers could get a correct relay throttled. Remembering each refused key would take
unbounded memory. The recipient now decides from the header, before it decompresses or verifies anything, and charges a 32nd of the size, which the windows of all
32 disseminators together cannot exhaust.

## Version 5 with members on their own nodes

`wan/25mbit.toml` had not run since the lab's default load changed to UUIDs and own nodes. These are single runs of 837373c4, on a machine that also ran tests.

| Run | Cores | p99 before, during and after the cut, s | Result |
| --- | --- | --- | --- |
| As it is | 16, shared | 24.9, 17.2, 20.6 | Fails |
| As it is | 24, with priority | 5.1, 3.9, 27.6 | Fails; the site caught up in 70 s |
| With `any_node` and `counter_ids`, as in version 3 | 24, with priority | 2.8, 2.9, 3.2 | Passes; 46 s |

In the second run, member 0 had 27% of the load, and 97% of the transfers that took over 4 s. Its node receives those as JSON, forwards them and returns their receipts, on the link that also carries everyone's batches.
I take that link to be full, but did not measure it, or separate the two options. The scenario keeps its load and its limit, and so fails. A node with a busy member could become a leaf of the trees, and serve no catch-up.

Other runs of `scenarios/wan/` at that commit:

| File | Cores | Result |
| --- | --- | --- |
| `short-slots.toml` | 16, shared | Passes |
| `site-failure.toml` | 16, shared | Fails, with up to 12.7 s after the site's return |
| `site-failure.toml` | 22, with priority | Fails only without a fault, by 2.55 s against 2.5. The faults have 2.55 to 2.77 s, and the failed site's clients 2.86 s. |
| `burst.toml` | 16, shared | Fails: 594,572 of 1,176,000 transfers got no receipt, of which 485,974 were not sent. The generator was up to 2.2 s late. No slot was missed. Not traced. |

`100mbit`, `40mbit`, `12mbit`, `bridge`, `crowded`, `long-outage`, `mixed-faults` and both `instant-payments` files did not run at this commit.
