# The highest rate on 160 one-core validators

## Setting

20 eight-core virtual machines at one site, one validator pinned to each core, 10 million accounts, one signature per transfer. The load starts at its full
rate on an empty chain. One run per row, so small differences mean nothing.

| Commit | Offered per second | Machines | p50 | p99 | Retried | Note |
| --- | --- | --- | --- | --- | --- | --- |
| 55f701d | 90,000 for 30 s | Fresh | 1.53 s | 2.89 s | 0.7% | Blocks reached the limit of 200,000 signatures. |
| b08359f | 130,000 for 66 s | Fresh | Over 12 s | Infinite | 90% | Goodput 78,000/s. 15% had no receipt 30 s after the load. |
| fc0c0c9 | 125,000 | Fresh | 6.96 s | 40.5 s | 75% | Goodput 98,000/s, and all finished. Copies are now dropped at ingress. |
| fc0c0c9 | 100,000 | Used | 1.30 s | 2.33 s | 0.02% | Machines about 70% busy. |
| 0d3dfd0 with 64 KiB batches | 122,000 | Used | 1.57 s | 3.46 s | 1.3% | About 90% busy. Kept. |
| A slightly earlier commit with those and huge pages (3dd89cd) | 122,000 | Used | 1.51 s | 2.96 s | 0.4% | Not kept: one run, and it costs memory and start time ([cpu-memory-costs.md](cpu-memory-costs.md)). |

## Profile and roofline

At 122,000/s a core has 8.2 µs per transfer. The largest validator's process used 5.7 µs, and the machines' network tunnels most of the rest.

| Part | µs per transfer |
| --- | --- |
| Signatures | 1.54 |
| Execution, and the state root | 1.24 |
| Writes into the page cache | 0.54 |
| History index | 0.47 |
| Message handling and relaying | 0.42 |
| Snapshots | 0.34 |
| Receiving and decrypting | 0.33 |

The rows for the index and snapshots include their own writes. 200,000/s leaves 5 µs, of which the tunnels would take about 1.5. Signatures and execution alone
take 2.8, so that rate needs everything else in 0.7 µs.

## What amplifies an overload

At 125,000/s, 22% of a validator's time went into receiving, half of it into joining messages of several frames. Batches of 128 KiB were one source,
and now fit one frame. The other, by reading the code, is a validator that falls a block behind: it fetches the whole block, although it holds nearly all of its
batches. Blocks then alternated between 50,000 and 450,000 transfers. Sync by batch digests would remove that, and was not built.

The first touch of memory costs 1 to 2.7 s per GiB on these machines, so the first ten seconds of a run on fresh machines are the worst. The two collapses were
on fresh machines and the three later runs on used ones, which confounds the gain of the smaller batches.

1,000 validators were not run again, because 160 do not hold 120,000/s within 3 s.

## 150,000 transfers/s at 87c5e73

**200,000/s is missed. The highest rate with a p99 of at most 3 s is 150,000/s, and the network saturates at 160,000/s.**

The setting is as above, on Zen 5 with `--hot-ratio 0.2`, debug logs and four load machines. Each rate ran once, for 60 s, from a new genesis, in this order.
`marrow-lab check` passed on each shard by itself; the shards were not checked together. 160,000/s was not tried.

| Offered per second | Settled | p50, s | p99, s | p99 of the shards, s | Retried | Longest gap, slots | Machines idle, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 120,000 | 119,847 | 1.41 | 2.54 | 2.50 to 2.61 | 0.03% | 1.05 | 32 |
| 150,000 | 150,000 | 1.51 | 2.86 | 2.72 to 3.13 | 0.5% | 1.09 | 19 |
| 170,000 | 160,473 | 1.98 | 4.68 | 4.31 to 4.94 | 3.5% | 1.23 | 12 |
| 200,000 | 159,417 | 4.98 | 38.5 | 11.6 to 45.7 | 63% | 1.35 | 10 |

At 150,000/s, the first ten seconds had a p99 of 3.0 to 3.8 s, and the slowest machine was 1% idle. At 200,000/s, goodput stayed at 99% of its peak, where b08359f had fallen to
78,000/s. Blocks still alternate between about 200,000 and 500,000 transfers, and validators on three machines fell far behind, which probably explains the uneven shards.

### What caused the gain is not separated

[c30d39a](snapshot-packs-and-capacity.md) had a p99 of 7 to 12 s at 120,000/s. Since then the seven changes below and the [congestion windows](full-links.md) landed, the machines
are other ones, and **these runs filled the page cache first**, by reading 32 GB of sparse files on each machine.

The host takes back memory that the guest leaves free, and touching it again costs 4 to 6 s of a core per GB. Touching all memory before a run therefore
does not help: a minute later, it was nearly as slow. With a full page cache, as on a server that has run for a while, a GB costs 0.3 to 0.7 s. 16 validators at 80,000/s had a p99 of
3.5 to 3.6 s without the fill, and 2.3 to 2.4 s with it (one run each; in the first, one shard also started 0.7 s late). The fill may thus explain much of the gain. 160 validators were not run without it.

### Each change alone

Old and new networks ran at the same time on the same 16 cores of an idle Zen 3 machine: `marrow-lab bench --validators 16 --rate 30000 --duration 10s`, 12 pairs per row.
Pairs agree within about 1%, while successive runs differ by up to 35%, because the first one touches fresh memory.

| Change | Commit | CPU per transfer, new over old: median and range |
| --- | --- | --- |
| Batches are compressed by field, not with Zstandard. A transfer takes 82 instead of 92 bytes on a link. | a63b552 | 0.989 (0.980 to 1.013) |
| The ledger prefetches table slots in one loop | 04ecf9e | 1.000 (0.989 to 1.014) |
| One-byte tags in the history's ID memtable; verification jobs that grow with the block; more prefetches | 4fb89f2, b8a1dcf and e5e6be8 together | 0.993 (0.980 to 1.004) |
| Batches of 96 KiB at one site | 4181d10 | Not timed; estimated at 0.05 µs |
| A snapshot is written at 24 instead of 40 MiB per slot | 24ec5c8 | Not timed. It moves work, and removes none. |

So these changes gain about 2% together in this setting. It has AVX2, 64,000 accounts and small blocks, while the prefetches are meant for 10 million accounts and large ID tables.

### The whole path

Per transfer and validator at 150,000/s. The measured column scales `perf` samples of 24 validators to the mean of all 160. The bounds are the estimates of
[dissemination.md](dissemination.md#roofline).

| Work | Bound, µs | Measured, µs |
| --- | --- | --- |
| Signatures | 0.8 | 1.34 |
| Execution and state root | 0.5 | 1.09 |
| Receiving, hashing and relaying | 0.53 | 0.50 |
| History index | 0.2 | 0.45 |
| Block writes | 0.08 | 0.24 |
| Decompression | | 0.17 |
| Ingress and dissemination, for one 160th | | 0.15 |
| Garbage collection and scheduling | | 0.15 |
| Snapshots, BLS and other | | 0.12 |
| The process | 2.2 | 4.2 |
| Tunnels, kernel threads and steal time | | 1.2 |

| Resource | Per transfer | At 200,000/s | Binds? |
| --- | --- | --- | --- |
| CPU | 5.4 µs | 1.08 cores | Yes. A fully used core gives 185,000/s; the process alone 238,000/s, and the bound 450,000/s. |
| Link, each way | 82 bytes | 131 Mbit/s | Only through the tunnels' CPU time |
| Disk | 214 bytes | 43 MB/s | No: I/O wait was below 1%. |
| Block | | 400,000 signatures of 600,000 | No |

p99 holds up to about 80% of a machine, so 200,000/s needs 4.1 µs in all, a quarter less. No function has more than 8% of the samples. The largest is the square root
that decodes R, which a coordinate hint would remove for 32 more bytes on each link. At saturation, the validator that shared a core with the virtio workers got only 45 to 60% of it.

### Not run

- 1,000 validators. The rate qualifies for that run, but it costs over 100 core-hours, and the remaining budget went to the fault check.
- Eight minutes, which would fill the ID window. Eight validators would fill a machine's disk in about two.
- 160 one-core machines, where c30d39a failed.

### 16 validators at 20,000/s

`cpu_us_per_transfer` in alternating runs of 15 s on eight cores, with `stdlib_verify_us` over it in parentheses. **The targets of 20 and 11 are missed**, and the difference from c1218f3 is within the noise.
[cpu-memory-costs.md](cpu-memory-costs.md#roofline) has this setting's roofline.

| Machine | New | c1218f3 | 0af2854 |
| --- | --- | --- | --- |
| Zen 5, IFMA, 87c5e73 | 5.76 (12.3), 5.80 (12.2), 6.15 (12.1) | 5.64 (11.9), 6.32 (11.7), 6.37 (11.6) | 7.36 (9.4), 7.78 (9.6), 7.86 (9.4) |
| Another Zen 5, AVX2, 87c5e73 | 10.73 (6.7), 13.37 (6.5), 12.36 (6.7) | 11.98 (6.2), 13.25 (6.0), 13.24 (6.1) | 19.01 (4.1), 19.83 (4.4), 18.61 (4.6) |
| Zen 3, cff4e35, six runs | 10.5 to 10.9 (7.1 to 8.1) | 10.8 to 14.1 (6.0 to 7.9) | |
| Another Zen 3, cff4e35, six runs | 10.3 to 11.5 (7.1 to 8.2) | | 16.4 to 17.1 (4.9 to 5.3) |
