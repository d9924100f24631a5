# Throughput that grows with cores

## Problem

Four cores settled 1.35 times what one did. The goals were 2.5 times, and with IFMA 150,000 transfers/s on one core and 450,000/s on four, for ten minutes at a p99 of 3 s.
**No lab run shows any of the three.** The only ten-minute run had 40,000/s. With prepared batches and IFMA, one node held 160,000/s on one core for 40 s, and 450,000/s on four for 20 s.

The machine was a 32-vCPU Zen 4 with IFMA, a load average of 100 to 400, and up to 30% steal time. One binary varied by a factor of 1.7 between runs. It never had more than 12 free cores or 15 GB of disk for this work.

## Method

A transfer costs its ingress node about 20 µs more than other validators, and the load generator 12 to 24 µs. So 450,000/s needs about 30 cores beside the measured node.
In the lab, node 0 has the measured cores, gets no requests, and has enough stake to be in every quorum.

A throwaway **feeder** made iteration cheaper: a second real validator that signs transfers in its own process, and publishes them as attested batches, or adds them to its mempool.
Node 0 is the unmodified program. It has the lab's traffic and 10 million accounts, but no HTTP and no receipts, so its figures are not results. The feeder pays a validator's cost too, and can be the limit.

## Roofline and profile

µs per transfer on one core, in single profiles.

| Stage | Floor | 17674318, feeder, 100,000/s | ae7cf150, lab, archive node at 40,000/s in minute 9 |
| --- | --- | --- | --- |
| Signatures, with parsing and ID digests | 1.8, the stream verifier alone | 3.0 | 2.4 |
| Execution and state root | 0.9 | 2.5 | 1.3 |
| Event loop: decompression, hashing, messages | 0.3 | 1.0 | 1.1 |
| History index | 0.2 | 0.6 | 1.0 |
| Packing, writes, TLS, GC and other | 0.4 | 1.1 | 1.5 |
| Sum for an ordinary validator | 3.6 | 8.2 | 7.3 |
| Attesting every ID | | None | 6.0 |

Fixed costs inflate the last column. At 150,000/s an ordinary validator took 5.7 µs over ten minutes, and 4.7 to 5.0 in short runs at quiet times: 1.3 to 1.6 times the floor.
**An archive node's cost doubles within eight minutes**, because each ID then takes two reads of about 2 µs from the page cache. A short run hides that.

## The bottleneck moved four times

| Limit | How it showed | Change |
| --- | --- | --- |
| One goroutine verified | 180,000 to 277,000/s with 1.3 to 1.8 cores busy | One equation per core, inside the lane's job (ec70d1b3). Verdicts do not depend on the division, so the simulator is unchanged. |
| Blocks of 600,000 items and 96 MiB; windows of 4 MiB | By calculation: 275,000/s, and 50 ms of traffic | Higher limits, and windows that follow the last blocks (bdc5d02c, 16c98598) |
| The execute lane | Blocks were multiples of `MaxExecutingBytes`, at 305,000/s and 2.4 cores | Other cores prepare batches (197e9a7c, 172d599d) |
| Attestations | `history_incomplete` for up to 85% of a slot's transfers, while node 0 had idle time | See below. |

Feeder, four cores, 520,000/s offered, three alternating runs of 13 s:

| Commit | Settled per second |
| --- | --- |
| 17674318 | 277,000, 272,000, 178,000 |
| The parent of 197e9a7c: the first two rows, and the [ledger's changes](hundred-million-accounts.md) | 430,000, 416,000, 246,000 |
| 197e9a7c: preparation in stages | 307,000, 292,000, 307,000 |

The first two rows of the changes were not timed apart.

### Preparation

Parsing, member lookups, earlier IDs and the parent's balances do not depend on the block's earlier transactions. Nor does a leaf of the outcome tree, if one assumes that the transfer settles; other outcomes are hashed again.
A member or account that the parent has keeps its index, so only a failed lookup is repeated after an operation. That replaced the rule that a group ends at each operation, and an operation does not serialize its block.

**The first version was slower than none.** It ran stages of 512 KiB, with a barrier after each. It took 0.45 µs per transfer in the ledger's benchmark and held 450,000/s in its first run, both at quiet times, and I took that for a gain.
Alternating runs then showed a loss in five of six pairs. The probable cause is steal time: every 1.5 ms, execution waited for the slowest of four virtual cores.
Now two goroutines work through a queue up to 24 batches ahead, and execution prepares any batch that they have not started.

| Four cores, alternating | Stages (197e9a7c's design) | Queue (172d599d) |
| --- | --- | --- |
| `BenchmarkExecute`, µs per transfer | 1.79, 1.71, 1.47 | 1.20, 1.44, 1.21 |
| Feeder, 440,000/s offered | 274,000, 277,000, 347,000 | 433,000, 255,000, 262,000 |

The second row follows the steal time, which was half as high in the best run, and decides nothing. The queue was not timed against no preparation. That comparison needs an idle machine.

### A late keeper caused a request per member

An archive node that answered 50 ms late was suspended. The ingress node then stopped mixing members, and sent hundreds of small requests to that same node. Its queue overflowed, it refused, and 128 KiB later the ingress node refused clients.
I first blamed the keeper's limit on queueing, and then the division of a failed bundle. A simulator test still counted 205 requests instead of 10 after both were changed, which led to the suspension.

| Feeder through the mempool, one core, 160,000/s, one run each | Settled per second |
| --- | --- |
| Before | 101,000 |
| The keeper queues for 3/8 slot, and a failed bundle is repeated whole | 155,700 |
| Members without a node always share bundles (16c98598) | 159,900, and no refusal after the first slot |

A saturated node also gave its keeper lanes only 1/16 of their time, which would saturate its peers in turn. They now get a third. That was found by reading, and not timed.

## Block limits and memory

The first choice was 1,200,000 items. But execution remembers 165 blocks, and transactions of many transfers fill a block on two cores. With 100 million accounts, uniform traffic and 1,050,000 items in each of 173 blocks,
the ledger's benchmark had 7.8 GB of live heap, and 8.3 GiB resident. That is 5.7 kB per item of the limit, beside 1.6 GB of accounts and the benchmark's own buffer.
So a new genesis gets 1,050,000 items up to 20 million accounts, and 780,000 at 100 million. Both come to 6.1 GB of live heap, by calculation. 450,000/s with 100 million accounts needs more than 8 GiB.

## Smaller changes

| Change | Effect |
| --- | --- |
| Execution takes the verifier's ID digests. It and the packer skip the validation. | Parsing was 8.1% of one profile, and 7.0% of a later one. |
| UUIDs are converted eight digits at a time, in one package (41068a23) | Not timed. The old conversions were 1.6% of a profile. |
| Prefetches for the resident filters | 55 to 63 ns per lookup, then 27 to 36 |
| Prefetches for the memtable | 474 to 660 ns, then 337 to 547 |
| 4,096 buckets in it, instead of 1,024 | 395 to 628 ns, then 155 to 245. An insertion rises from 26 to 39 ns, to 32 to 53. 8,192 buckets gained no more. |

## Not built

| Option | Reason |
| --- | --- |
| Coefficients of 64 bits | They halve the bucket additions, about 0.4 µs, but a forgery would pass one equation in 2^63. |
| Merging the cores' equations before their conclusion | Conclusions are 3% of the profile. A leader instead cuts a large block into about 32 parts. |
| Filters in memory for the shards of IDs | They would help a ten-minute run, and no old chain. |
| Compressing and hashing a disseminator's batches off the loop | 1.1 of the 5.4 µs on an ingress node's loop |

## Lab runs

[performance.md](../docs/performance.md#cores) has the figures. On the idle machine, which lacks IFMA, both rates overloaded the network. The four-core run did not reach node 0's limit:
it used 2.6 cores, while the generator lagged by 2 to 3 s and four ingress nodes refused half of the load. Start 17674318 settled 18,000 to 53,000/s there, but its generator was the limit.

The feeder's ten minutes at 150,000/s on one core settled 144,700/s with a p99 of 4.7 s, at 5.7 µs and 2.7 GB. The first 4.5 minutes had no refusal. Then several views ended with "the leader makes no progress",
in which the feeder led. The cause was not traced. That run punched holes into old parts of its journals, to fit the disk.

**A node that was paused for 8 s at 350,000/s did not catch up in the next 26 s.** Its only peer, the busy feeder, spent 0.4% of its time on serving pieces of 48 KiB, one at a time. No run had several sources.
`MaxEarlyBatchBytes` holds two seconds of that traffic, and `MaxReplayBytes` less than a block. Neither was raised, since the source was the limit.
