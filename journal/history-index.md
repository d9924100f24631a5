# The history index: purpose-built sorted runs instead of Pebble

The layout of the ID runs has since [changed](id-index-two-reads.md), and so have [the reads of batches](packed-batches.md).

## Problem

Every transfer needs one ID record and two account postings. The budget is 0.4 µs of CPU per transfer
and 150 MB of RSS. Ingress looks up every submitted ID, nearly always in vain, in up to 345 million
IDs a day. Filters for all of them would take 520 MB, and mapped files count as RSS too.

All figures are process CPU time from `internal/storage/history/benchmark_test.go` with `-cpu 2`, on a 32-core
AMD EPYC VM whose load average was mostly between 150 and 900. Accounts follow Zipf's law over 10
million. Blocks have 40,000 transfers unless stated. `BenchmarkPublish` gives every block new ID
digests, but reuses its transactions after about 600,000 transfers.

## Options

Both options share the memtable and the sort. 10 million transfers, three runs each, not interleaved:

| Storage | µs per transfer | µs per miss, one ID per call |
| --- | --- | --- |
| Pebble: ingested sstables, Bloom filters, no compression, no WAL, 32 MB cache | 4.08, 4.01, 3.54 | 32, 22, 16 |
| Purpose-built runs, first version | 0.85, 0.95, 0.60 | 3.6, 4.6, 3.9 |

The Pebble variant is `internal/storage/history/pebble_test.go` in commit `abf5cdc`. Its postings were prefixed
by height, so only the IDs overlapped and needed merging. It used Pebble's default compaction
thresholds; no others were tried.

## The first design

- **Account postings are never merged.** Every account query names a range of heights, so it visits
  the segments in that range: 2 to 8 ms for an opening balance over 10 million transfers. The cost is
  linear in the range. A posting names a batch and the account's net change in it.
- **Balances are computed backwards from the ledger's current balance.** Computing forwards from
  genesis fails after pruning and during backfill.
- **ID runs are laid out by hash,** so a key gives its page and no index is in memory. The hash has
  seeds that are private to the node, because members choose their IDs. Every hit is compared with the
  item in the block.
- **Filters are in memory for the newest 6 million IDs.** Older IDs are in runs that double in size,
  and each such run costs a miss one 512-byte read.
- **Receipts** come from stored roots of 128-leaf subtrees and one or two batches. See
  "Receipts from large blocks".
- **There is no write-ahead log.** One rule, "index the newest missing height that the store has",
  covers restart, backfill, damage and failed flushes. Reopening with a full memtable takes 0.27 to
  0.47 s.
- **A memtable's size follows the square root of the rate.** Peak RSS of the whole benchmark process
  over 900 blocks: 16 MB idle, 37 MB at 500 transfers/s, and 139 to 144 MB at 12,000/s.

## What each change gained

10 million transfers, three runs each. Alternating runs varied too much to compare (one version gave
382 to 621 ns), so these versions ran at the same time. Each row adds one change.

| Version | ns per transfer |
| --- | --- |
| First version | 609, 612, 623 |
| Load 64 buckets before inserting into them, so that cache misses overlap | 572, 552, 596 |
| Size a new ID table like the previous one | 522, 497, 551 |
| Parse finalized batches once, without validating them again | 405, 390, 407 |

| Change, each against its predecessor | µs per miss before, 100 IDs per call | After |
| --- | --- | --- |
| Prefetch filter words and buckets (within the noise) | 2.4, 2.6, 2.0 | 2.2, 2.4, 2.1 |
| Stored filters for large runs, with pooled read buffers | 2.6, 2.6, 2.7 | 1.8, 2.0, 2.1 |

Stored filters cost about 15 ns per transfer (427, 425, 417 before; 423, 447, 442 after).

## Receipts from large blocks

The first version had a p99 of 2.3 to 3.0 ms for blocks of both 8,000 and 120,000 transfers, which
suggested that block size did not matter. With blocks of 400,000 it missed the 10 ms target over HTTP.
The profile had 77% of a lookup in reading the block's layout, twice: it held every outcome code and
subtree root, 1.25 bytes per item.

`BenchmarkStoredHistory/block=N/receipt`, three runs, with the versions running at the same time. Each
row adds one change.

| Version | Mean ms, blocks of 8,000 | Mean ms, 400,000 | p99 ms, 400,000 | Allocated, 400,000 |
| --- | --- | --- | --- | --- |
| One layout per block | 0.40, 0.44, 0.44 | 2.36, 2.90, 2.52 | 6.3, 10.1, 7.2 | 5,400 kB |
| Codes and subtree roots in separate groups of 4,096 items | 0.43, 0.51, 0.45 | 0.55, 0.62, 0.57 | 1.7, 2.9, 1.9 | 620 kB |
| Keep only one subtree's parsed items | 0.39, 0.44, 0.42 | 0.47, 0.52, 0.46 | 1.2, 2.1, 1.3 | 354 kB |

The list of batches, in the layout and in the store, and the group roots still grow with the block:
50 times the items cost about a fifth more.

Over HTTP, on a voting 4-validator devnet at 4,000 transfers/s with about 12 million stored. Four
clients made 10,000 lookups of each kind, of random transfers. The versions ran alternately, on copies
of one network, at a load average of 11 to 25:

| Version | Receipt p50 ms | Receipt p99 ms | Balance p50 ms | Balance p99 ms |
| --- | --- | --- | --- | --- |
| One layout per block | 4.3, 4.4, 4.5 | 17.8, 19.0, 17.0 | 1.1, 1.2, 1.2 | 5.4, 5.7, 5.4 |
| Both changes | 2.4, 2.7, 2.1 | 6.9, 9.7, 4.9 | 1.1, 1.1, 0.7 | 4.1, 6.6, 2.3 |

The balance code is the same in both, so its spread is the machine's. An earlier series with only the
groups ran at a load average of 23 to 51 and missed the target twice: receipt p99 13.7, 26.1 and 7.0 ms
(before: 22.7, 22.7, 45.9), and balance p99 8.5, 16.8 and 3.2 ms (9.7, 7.5, 18.8).

## Wrong guesses and failures

- A large run seemed to need no filter, since its records also take one read (commit `df12229`). With
  345 million IDs a miss then cost 41 µs. The likely cause is that the 6.5 GB of records had left the
  page cache, which held 6 GB in all shortly afterwards. With stored filters it cost 8.8 µs. Each is one
  run, and the second ended on a nearly idle machine, so the comparison is not controlled.
- Merges first dropped every pruned ID. A store restored from a backup has the pruned blocks again,
  and a partly pruned segment would then have reported their IDs as unknown. Merges now keep the IDs of
  every remaining segment.
- Injected write errors showed that a manifest write that failed after a merge was not retried.

## Making it independent of the chain's age

The design above is that of commit `c1218f3`. It kept 1,300 segments a day, and a statement opened each. Page numbers had 32 bits,
and one damaged byte in a merged ID run discarded every segment of its heights.

| Need | Rejected | Chosen |
| --- | --- | --- |
| An opening balance in logarithmic time | Summing an account's postings: linear for a busy account | Each B-tree leaf stores the sum of all earlier values, so any range takes two seeks per segment. |
| A member's entries | A posting per member and batch: about one more record per transfer | A bitmap per member for 64 batches |
| Bounded repair | Rebuilding a run's heights: a hashed page has IDs of all heights | XOR parity, 3% of the file |
| A steady read cost | Eager tiers: the file count swings between 1 and its limit | Merge only above a logarithmic limit |

A reconstructed page first counted as right if its CRC matched. A CRC is linear, so the XOR of 31 valid pages and a zeroed parity page
can pass. This was found by reasoning; every operand is now verified, and a test has the case.

### The merge policy

`go test ./internal/storage/history -run MergePolicy -v -years 30` applies the real policy at 12,000 transfers/s.

| Age | Segments | Writes per page | ID runs (with a read per lookup) | Writes per page | Largest file |
| --- | --- | --- | --- | --- | --- |
| 1 day | 40 | 4.1 | 20 (8) | 9.2 | 0.02 TiB |
| 1 year | 66 | 7.3 | 33 (21) | 8.5 | 3.2 TiB |
| 10 years | 78 | 8.5 | 39 (27) | 9.0 | 8 TiB |
| 30 years | 99 | 8.7 | 55 (43) | 8.9 | 8 TiB |

Two earlier versions, after one year:

- Merging IDs in pairs kept 12 large runs, but wrote each page 28 times. All nodes merge every ID and only one looks it up, so more runs won.
- Choosing the most even window anywhere wrote each segment page 12 times. Preferring the oldest of similar windows gave 7.3.

A third, which stopped merging at 1 TiB, left 129 large ID runs after 30 years.

### From 20 to 200 million transfers

`marrow-lab build-chain --members 640 --accounts 10000000 --slot 40s`, then `measure-history` alternately three times, at a load average
of 70 on 32 cores. Each cell has the three runs, in ms.

| Operation | 20 million, warm | 200 million, warm | 20 million, cold | 200 million, cold |
| --- | --- | --- | --- | --- |
| New ID | 0.0039, 0.0030, 0.0041 | 0.0053, 0.0052, 0.0056 | 0.32, 0.19, 0.21 | 0.38, 0.27, 0.26 |
| Receipt | 0.24, 0.23, 0.21 | 0.22, 0.23, 0.20 | 1.9, 1.4, 1.2 | 1.8, 1.6, 1.3 |
| Statement of the first day | 4.9, 5.9, 4.2 | 4.4, 4.0, 4.4 | 35, 32, 24 | 25, 25, 28 |
| Empty statement | 3.7, 4.3, 2.7 | 2.8, 2.9, 2.9 | 19, 21, 17 | 19, 16, 17 |
| Restart | 479, 456, 397 | 461, 390, 377 | 583, 536, 498 | 510, 725, 480 |
| Repair of one byte | 0.10, 0.07, 0.05 | 0.10, 0.10, 0.13 | 3.6, 2.5, 2.5 | 2.7, 2.6, 3.9 |

RSS was 176 and 177 MB. A cold new ID first doubled, from 0.42 to 0.86 ms, with the filters read one after another. A slow first read now
starts all the others.

The same at cff4e35, on four cores at a higher priority than the 640 validators that shared the machine and its disk:

| Operation | 20 million, warm | 200 million, warm | 20 million, cold | 200 million, cold |
| --- | --- | --- | --- | --- |
| New ID | 0.0029, 0.0031, 0.0033 | 0.0037, 0.0041, 0.0046 | 0.26, 0.22, 0.30 | 0.22, 0.22, 0.24 |
| Receipt | 0.20, 0.19, 0.20 | 0.20, 0.17, 0.19 | 1.5, 1.6, 1.7 | 1.5, 1.3, 1.5 |
| Statement of the first day | 3.2, 3.2, 3.7 | 3.2, 3.3, 3.5 | 28, 34, 27 | 24, 24, 33 |
| Statement of the last day | 3.3, 3.2, 3.4 | 3.5, 3.0, 2.8 | 30, 29, 33 | 33, 26, 26 |
| Empty statement | 2.7, 2.4, 2.5 | 2.0, 2.3, 2.6 | 22, 20, 20 | 16, 16, 23 |
| Restart | 322, 380, 303 | 313, 332, 336 | 489, 382, 435 | 414, 488, 466 |
| Repair of one byte | 0.075, 0.056, 0.070 | 0.080, 0.080, 0.069 | 3.2, 2.9, 3.2 | 3.5, 3.4, 3.2 |

RSS was 180 and 181 MB, with 48 and 52 index files. The merge policy's simulation gave the same table.

### Against tuned Pebble

`BenchmarkPublish/block=40000` and `BenchmarkPebbleIngest` in commit `13a4070`: 40 million transfers, `-cpu 2`, process CPU time,
alternating, at a load average of about 60. Pebble ingests sstables from the same memtables, with no WAL, no compression, 32 KiB
blocks, 64 MiB files, a 1 GiB base level and 16 sublevels. Its postings are never merged, which favors it.

| Index | ns per transfer | µs per miss |
| --- | --- | --- |
| `c1218f3` | 394, 354, 344 | 7.4, 5.4, 7.7 |
| This design | 408, 385, 391 | 9.3, 10.4, 11.3 |
| Pebble | 1,525, 1,659, 1,555 | 40, 45, 37 |
| Pebble with 200 sublevels, so that it never compacts (one run) | 600 | 126 |

With 20 million transfers, Pebble took 1,321 ns, with 4 sublevels 2,252, and with columnar blocks 1,764. The purpose-built index stays.
Merged postings first cost 110 ns more than `c1218f3`. Replacing the ordered hash table of the memtable with 1,024 unsorted buckets,
together with the final merge policy, recovered most of that, and made a miss slower.

The same benchmarks on an otherwise idle 32-core machine, alternating, lead to the same decision. Pebble takes 4.7 times the CPU per
transfer, and 3.8 times per miss.

| Index | ns per transfer | µs per miss |
| --- | --- | --- |
| `c1218f3` | 427, 303, 312 | 4.3, 5.5, 5.0 |
| This design | 320, 357, 344 | 8.0, 8.3, 10.1 |
| Pebble | 1,609, 1,528, 1,723 | 36, 31, 30 |
