# Through the leader, or disseminators and digests

## Problem

Every byte passed through the leader of one view. It verified, executed and sent each transaction in turn, and a view change discarded
all of that. On three sites at 12,000 transfers/s, a fault of 30% of the stake raised p99 from 2.6 s to between 5.9 and 11.3 s.

## The two designs

- **Leader's stream** (last in commit 869926c). Nodes forward to the leader in every view. It streams executed transactions down trees that ignore sites.
- **Disseminators** (3c4ed3e, kept). A few validators verify and broadcast batches, and the leader streams their digests. Every validator applies the same filter
  to a batch, so blocks keep their format, and stay complete for sync and audit.

Considered and not built:

| Option | Reason |
| --- | --- |
| One batch stream per validator, as in Narwhal | 1,000 validators at four batches per second are 4,000 messages per second at each. At an estimated 55 µs with the signature, that is a fifth of a core. |
| Certificates of availability | A round of N signatures per batch, and a round trip before each seal. A validator approves only a block that it has stored, so safety does not need them. A batch that only the leader got spreads by pulls instead. |
| The next leaders as disseminators | The leaders depend on the tip, and change fastest during a fault. |
| A verdict for each batch on arrival | A conclusion costs 0.3 to 2 ms. One running equation, concluded when a verdict is needed, keeps the cost of a block's stream. |

## Faults

`go test ./internal/testing/sim -run PeakLoad -v -peak-validators 40 -peak-rate 12000 -peak-duration 12s -peak-recovery 4s`, seed 0: three sites, an 80 ms
round trip, 0.5% loss. p99 in seconds of virtual time. The model has no CPU cost, and its TCP is loss-based, so it is pessimistic for BBR.

| Fault of one site | Leader, 1,448-byte packets | Disseminators, trees that ignore sites | One tree per site | Distant leader served by its site (3c4ed3e) | With per-site vote collectors and later fixes (ef22c0b) |
| --- | --- | --- | --- | --- | --- |
| None | 3.29 | 3.88 | 3.24 | 2.55 | 2.28 |
| Cut off | 17.7 | 5.69 | 3.08 | 2.80 | 2.33 |
| Slow disks | 14.1 | 5.55 | 3.14 | 2.65 | 2.32 |
| Slow links | 18.8 | 8.91 | 3.32 | 3.22 | 2.36 |
| No relaying, empty blocks | 19.2 | not run | 3.43 | 2.57 | 2.35 |

The second and third columns of figures are uncommitted steps. With 60,000-byte packets, the leader's stream gave 2.54, 2.70, 2.56, 3.10 and 10.1 s, and 3c4ed3e gave 2.31, 2.45,
2.48, 2.49 and 2.51 s.

The wrong guess was that independence of views would suffice. Without a fault it was slower than the old path. With small packets one connection between sites carries
about 250 KB/s, and a 128 KiB batch took several round trips at each of three hops. A tree per site removed two of those hops. The disseminator's direct copy to the
leader then was the limit: an eighth of the load is all that one connection carries. The leader's stream was not tried with a tree per site.

On 160 real one-core validators (BBR, 60,000-byte packets, 10 million accounts, one run, before the vote collectors), p99 was 2.51 s without a fault, 2.43 s cut off,
2.78 s with slow disks, 2.53 s with slow links and 4.63 s with `slow_leader`.

## Empty blocks

With 30% of such leaders, three in a row have a chance of 2.7%, which alone puts p99 above 6 s. Validators now see what waits, so they can time a leader out in mid-slot.
In the run above one empty block passed, probably from a leader that took over too late to be judged, so the check also runs at the seal.

A review showed that the first rule let one faulty disseminator depose correct leaders: with 4,096 empty batches, or by getting itself blocked at the leader only.
The demand now omits what a correct leader can have a reason to omit, and ends 2.5 slots after the last block. Two limits remain. A leader that orders just
over a quarter passes. And one that takes over after its slot has 150 ms to pull a batch that was withheld from it.

`scenarios/slow-leaders.toml`, where the faulty validators share the site, gave a p99 of 3.54 s (one run).

## Capacity

One machine, side by side or alternating, and noisy: its host was shared. Both designs had limits of 600,000 signatures in the first row.

| Setting | Leader's stream | Disseminators |
| --- | --- | --- |
| 12 one-core validators, 130,000/s offered; settled per second. Of three pairs, the one without much steal time | 87,500 | 93,500 |
| 8 validators on 2 cores, 18,000/s with 72,000/s for 6 s; p50, p99 | 4.8 s, 17.9 s | 2.4 s, 10.2 s |
| 36 validators on 2 cores, 500/s; p99, CPU per transfer | 2.48 s, 47 µs | 2.54 s, 55 µs |

So an idle, crowded network pays about 15% more CPU, for the second message per batch. On 160 validators the leader's stream had settled about 77,000/s at most. Disseminators
sustained 90,000/s with a p99 of 2.89 s, on machines that were 56% busy. At 130,000/s, goodput fell to 78,000/s: see [overload.md](overload.md).

At first the number of disseminators in use followed only past blocks, so a step in load or a restart sent everything to one. Nodes now also extrapolate from their own queue.
That change, the pacing of snapshots and the recycling of the page cache were not timed alone on the cluster. Block writes were 14% of a validator's profile before the recycling and
8% after it, at different loads. On a machine whose memory had all been touched, writing cost 0.52 ns per byte without it and 0.48 with it.

## Roofline

An estimate for one of many validators, in µs per transfer of 160 bytes. The measured column is the profile at 90,000/s.

| Work | Bound | From | Measured |
| --- | --- | --- | --- |
| Signature | 0.8 | The IFMA kernels, with SHA-512 | 1.2 |
| Execution and state root | 0.5 | Three SHA-256 blocks and four overlapped cache misses | 1.2 |
| Batch digest | 0.1 | SHA-256 at 1.5 GB/s | 0.3, with relaying |
| One copy in and one out | 0.43 | TLS at 2.7 ms per MB, both ends | 0.5, and up to 2.5 in the kernel and the cluster's tunnel |
| Block write | 0.08 | 0.5 ns per byte | 0.7 |
| History index | 0.2 | Three overlapped cache misses, and its files | 0.5 |
| All, with ingress, votes and the runtime | 2.2 | | 4.85 |

The bound is 450,000/s per core. The measured process allows 205,000/s, and about 150,000/s beside the tunnel, with no margin for slower machines. 200,000/s also
needs 256 Mbit/s each way and 32 MB/s of block writes, and a snapshot of 1.1 GB of IDs per minute.

Not built: replacing each key by an index on the wire saves a fifth of the bytes, but costs a copy to rebuild the batch for its digest.
