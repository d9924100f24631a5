# Packed batches: columns instead of a posting per item

## Problem

With random UUIDs, a plain transfer kept 221 bytes: 182 in the journal and 38 in the index. The goal was 130. A statement read the whole
batch of each entry, because a posting names only a batch.

## Options

| Option | Result |
| --- | --- |
| The frames of `replica/compression` | Rejected by reasoning. Each field refers to the previous transaction, so no item can be read alone, and the dictionary is that of one registry. |
| A posting per item, with an offset | Rejected by reasoning. It changes the segments that nodes share in an archive, and a member's statement would need a third posting per transfer. |
| One dictionary per journal | Rejected by reasoning. It saves up to 3.4 bytes per transfer, but one damaged record would also lose the blocks that are written after the damage. |
| Bit-packed columns per batch, one dictionary per block, a checksum per KiB | Chosen. No index format changes, and a transaction of 1,000 transfers is read per item too. |

## Measurements

`marrow-lab build-chain --members 640 --accounts 10000000 --transfers 16000000 --transfers-per-transaction 1 --max-amount 999`, then
`measure-history`, alternately on three cores of a Xeon VM at a load average of 18 to 32. The old side is 5a69bec9 with the same IDs and measurements.

| | 5a69bec9 | Packed |
| --- | --- | --- |
| Bytes per transfer: blocks, index | 182.2, 38.5 | 94.2, 28.8 |
| Scan of 40,000 entries, warm, s | 1.71, 1.77, 1.82 | 0.32, 0.32, 0.37 |
| The same, evicted from the page cache | 4.32, 4.13, 4.23 | 1.85, 1.79, 2.02 |
| Bytes that it reads | 1,890 MB | 179 MB |
| Lookup and receipt, warm, µs | 265, 238, 251 | 172, 237, 195 |
| Bytes that they read | 192 kB | 94 kB |
| `BenchmarkSeal`, p50, ms | 0.72, 0.62, 0.64 | 0.54, 0.73, 0.70 |
| `BenchmarkAppend`, ns per transfer with the fsync | 203, 181, 164 | 329, 491, 397 |

The seal is unchanged, but packing adds about 0.2 µs per transfer to the disk lane on this fast disk. About a third of that validates the
transactions again.

The worst case has about one entry per block: 10 million transfers in blocks of 200. The scan then takes 0.83, 0.70 and 0.78 s instead
of 1.45, 1.25 and 1.35, and 2.5 to 3.0 s instead of 2.7 to 3.4 when evicted. A receipt takes about 140 µs in both. A transfer keeps 174 bytes instead of 238.

On a running node, one run each at a load average of about 230, a statement with 37,000 entries took 0.75 s over HTTP instead of 2.5 s.
`marrow statement` took 9.6 s instead of 9.4 s, although the node read 3.1 GB instead of 8.2 GB meanwhile. The command verifies a receipt for each entry,
and a receipt still hashes 128 leaves. That was not profiled. The leads are lower stored levels of the outcome tree, and one multiproof per block.

## What failed

- The first version made a receipt no faster than before: 316 µs, a quarter of it in allocations. A scan spent 44% in decoding every
  column of every row. Pooled buffers, and scans of only the columns that name members, took the receipt to 194 µs and the scan from 0.60 to 0.33 s,
  in single runs.
- A pooled cache must forget its block. Otherwise the reads of a simulation would depend on the garbage collector.
- One reader of block records kept the old record type, so no validator signed a finalizing vote for a block with a transaction.
  The store's tests passed, and the simulator found it.
- Parallel read-ahead for an evicted statement was not built. On a disk with few IOPS it would compete with the voting path's fsync.

## The own member's entries

They are copied out when a group is pruned, not at the flush, so they cost nothing within the retention. Pages of 32 entries, compressed
with zstd, and a posting per entry take 91 bytes. They have no signatures or Merkle paths, so receipts still come from the archive nodes.
