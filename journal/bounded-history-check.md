# Checking a history in bounded memory

## Problem

The lab's checker held every transaction, answer and entry of a shard in memory: 1.5 KB per transfer. A few minutes of
overload took 16 GB. An hour at 12,000 transfers/s has 43.2 million transfers, and would take over 60 GB.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Forget an ID after its expiry | Misses an ID that settles twice an hour apart, which is the fault that a long run is for. |
| Keep a digest of each ID | 16 bytes each are 700 MB per hour, and the checks also need the transfer and its answers. |
| A temporary Pebble database | Bounded, but it sorts and compacts about 200 million values that only need grouping. |
| Hash partitions in temporary files | Each value is written and read once, and the per-ID checks stay as they are. |

## Design

One type, `spill`, groups values by partition number. It buffers 16 MiB over all partitions, and then appends each
buffer to that partition's file, compressed with S2. It keeps no file open, so the descriptor limit does not bound the
partition count. A small history runs the same code and never fills the buffer. There is one partition per MiB of the
compressed streams: 1,719 for the hour, of 25,000 transfers each. Four are in memory at a time.

1. An answer names a transaction's sequence, not its IDs. So transactions and answers are first joined by sequence, and
   each transfer is then partitioned with its answers by a hash of member and ID. The history's format is unchanged.
2. The balance replay reads one block's entries at a time, with that height's `insufficient_funds` receipts from step 1.
   It partitions the entries by ID.
3. The per-ID checks run on each partition.
4. Two checks span IDs, and regroup the results: atomicity by sequence, and outcome roots by height.

The replay now checks every `insufficient_funds` receipt of an ID, not only the first. That is at least as strict.

## Strictness

Each history of the verdict tests is checked twice, with one partition in memory and with several in files, and the
verdicts and figures must be equal. The old and the new binary gave the same verdicts and figures on all 56 tampered
histories, and on a recorded run with batches, duplicates, invalid transactions, overdrafts and lookups. The order of
violations now varies between runs. Atomicity and the order of entries had no tampered history, and have one now.

## Measurements

`BenchmarkPeakLoad` generates the histories: 7 validators, 70,000 accounts, one transfer per transaction. The machine
was overloaded by other work, so CPU time is more reliable than wall time. The 6-minute runs alternated.

| `check` | Transfers | Peak RSS, MiB | CPU, s | Wall, s |
| --- | --- | --- | --- | --- |
| In memory | 4.32 million | 6,090, 6,048, 6,264 | 74, 84, 70 | 33, 39, 35 |
| Partitioned | 4.32 million | 277, 268, 266 | 84, 82, 87 | 40, 36, 39 |
| Partitioned | 43.2 million | 343 | 940 | 556 |

Partitioning costs about a tenth more CPU. The hour's history has 1.8 GB, and its temporary files peak at 4.0 GB.
With the first entry repeated in block 1,800, the hour fails with "double payment", in 317 MiB and 337 s.

`summarize` already streamed into millisecond histograms, and is unchanged: 46 MiB and 5 s for 6 minutes, 104 MiB and
33 s for the hour. It keeps one histogram for each second of the chart.

The recorder also streamed, but transactions past the limit of open requests waited for the writer in an unlimited
number of goroutines. The limit is now 16,384 requests, at which the schedule waits. It was not measured under overload.
Against one validator at 12,000 transfers/s, `load` takes 228 MiB for 24 s and 253 MiB for 240 s.

## Status samples and votes

Both grow with validators times duration: an hour with 640 validators has 2.3 million of each. The benchmark now has that size, and 10 million accounts.

| Data | Design | Not built |
| --- | --- | --- |
| Status samples | A `spill` with one partition per 32 slots, which three scans read in time order. Each check keeps one small state per node. | Merging the shards' files directly: their lines are only nearly in time order. |
| Connectivity | One scan feeds a tracker for each deadline, which keeps time ranges. Before, each change of any node stored 13 KB. | |
| Votes | The first pass keeps one signer bitmap per link, and finds each key's conflicting links. The second keeps only the votes for those. | A window of recent rounds misses a vote that surrounds one from an hour earlier. Partitions by key copy each certificate 640 times. |
| Blocks and proofs | They are streamed, and verified in batches. Shards share one header per height. | Headers on disk: an estimated 2 KB per block remain, or 4 MB an hour. |
| The recorder's vote hashes | The latest 131,072. A vote that is recorded twice counts from its earlier time. | |

One run each with `GOMAXPROCS=4`, on a busy machine:

| `check` | Peak RSS for 6 minutes, MiB | For 60 minutes, MiB | CPU for 60 minutes, s |
| --- | --- | --- | --- |
| bd64f84 | 1,131 | 8,915 | 549 |
| 5bab5db | 526 | 515 | 466 |

Both binaries gave the same verdicts and figures on 116 tampered histories: 58, each with and without its fault timeline. In four, a message cites
another pair of one key's conflicting votes, or the pair in the other order. The recorder was not measured for an hour.
