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
