# An ID index with two reads at any age

## Problem

[The earlier index](history-index.md) merged ID runs lazily by height, and a lookup read one filter page of each large run: 8 after a day at
12,000 transfers/s, 14 after a month and 27 after ten years. A keeper must answer in two reads. An archive node has 3.2 trillion IDs after
ten years at 10,000/s, so no filter of all IDs fits into memory.

## Options

N is the number of IDs, and M the number whose filters are in memory.

| Design | Reads | Writes of each ID | Memory | Source |
| --- | --- | --- | --- | --- |
| Runs by height, with stored filters | 8 to 27 | 9, of 21 bytes | 9 MB | Its policy's simulation |
| One hash table, updated in place | 1, and 1 for each insert | A page of 4,096 bytes; 18 µs of CPU time, 54 µs elapsed | None | `BenchmarkInPlaceTable`, one run |
| One level of shards | 1 | N/2M: 4,096 with the memory of the next row | 1.2 GB | Computed |
| Two levels of shards | 2 | sqrt(2N/M): 132 after ten years, of 11 bytes | 1.2 GB | `TestKeptIDsNeedAtMostTwoReads -years 10` |

The table in place writes less only beyond 370 writes per ID, and needs 20,000 random I/Os per second and its own crash recovery. Two levels write
15 MB/s sequentially, and keep the immutable files with their parity. With a constant M the writes would reach 1,000, so M is at least N/8,192.

| Share of 10,000 transfers/s | Writes of each ID after a day, a month, a year and ten years | Resident IDs after ten years | Files |
| --- | --- | --- | --- |
| All | 11.5, 61, 123, 132 | 385 million | 271 |
| A seventh | 6.5, 26, 83, 128 | 55 million | 271 |
| 0.1% | 6.0, 9.6, 15, 29 | 6.3 million | 143 |

## Details

- **A merge removes a prefix of its inputs' keys.** That one rule splits shards, resumes a pass after a crash, and converts the runs of earlier releases.
- **A random factor in each shard's threshold** spreads the large merges. Otherwise one pass would rewrite the whole index while new IDs collect in memory.
- **Records are packed.** A bucket implies the first bits of a key, and a run bounds its positions. An ID takes 11 bytes instead of 21.
- **Resident filters have 24 bits per key, and are built when a run is opened.** With the stored 12 bits, a lookup took 2.12 to 2.20 reads where two large runs existed. Now it takes 2.00.
- **Shards have stored filters only in protocol version 4.** Its validators look up every ID, and an eighth of the index stays in the page cache
  much longer than all of it. A keeper skips them, because a used ID would take three reads.
- **Other members' IDs stay in runs by height** on a node that prunes, since a shard could never expire. No merge spans over a quarter of the retained blocks.
- **Merges omit repeated records,** because a lost shard makes the node index all its heights again.

## Measurements

`marrow-lab build-chain --validators 8 --members 16 --transfers 100000 --synthetic-ids 1000000000` takes 17 s and 11.6 GB. In three runs of
`measure-history`, a new ID took 2.00 reads, 2.7 to 3.8 µs when cached, and 80 to 129 µs when evicted. RSS was 46 to 49 MB, and a restart took 0.14 to 0.16 s.

`BenchmarkAging -benchtime 60000000x` indexes 60 million transfers, alternately, at a load average of 40 to 240. The ordinary node retains 10 million.

| Index | CPU ns per transfer, second quarter | Last quarter | Bytes written per transfer, last quarter | MB on the disk after each quarter |
| --- | --- | --- | --- | --- |
| 5a69bec9 | 397, 366, 368 | 663, 527, 582 | 155 | 535, 1,073, 1,594, 2,135 |
| All IDs in shards | 530, 376, 458 | 678, 432, 447 | 84, 84, 93 | 386, 769, 1,135, 1,522 |
| Ordinary node | 518, 425, 416 | 481, 439, 368 | 38 | 327, 353, 305, 322 |

## Limits

- Keys have 64 bits. Among 3.2 trillion, one new ID in 6 million collides with a used one on an archive node. Each node has its own keys,
  so a majority still attests the ID.
- Damage beyond the parity in one shard needs the IDs of all heights again.
- The IDs of a predecessor network are in a B-tree of all members, which costs further reads.
