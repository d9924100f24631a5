# 100 million accounts

## Problem

100 million accounts should fit 8 GiB at 100,000 transfers/s, and cost at most 20% more per transfer than 10 million. The benchmark had only 10 million, and counters as IDs.
With UUIDs, a hot account and populated pages (f2a2700d), one run of 18 blocks showed four defects:

| 100 million accounts, uniform traffic | Measured | Cause |
| --- | --- | --- |
| The proof of one balance | 155 MB; 57 MB with skewed traffic | It had all deltas of 16 blocks. |
| The block after a snapshot | 2.7 s in `Begin`, and 1.6 GB more | It copied nearly every page. |
| A snapshot | 1.8 GB every 64 s | 16 bytes per account |
| Execution | 4.8 µs per transfer, against 2.8 with 10 million | Four random writes per transfer, and hashing 100 MB per block |

All figures are from a 32-vCPU Zen 4 virtual machine with a load average of 150 to 400 and up to 30% steal time. The same binary varied by a factor of 1.7.

## Roofline

| Operation on this machine | Cost |
| --- | --- |
| A random update in 8 MB, 160 MB and 1.6 GB, with 128 in flight | 14, 66 and 125 ns |
| The same with huge pages | 15, 37 and 42 ns |
| The first touch of 4 KiB; with huge pages | 3.5 to 4.7 µs; 6 to 12 µs |
| Copying and hashing a page in 16 lanes | 2 to 3.2 µs |

A uniform transfer needs a read of its balance, two accesses to the ID index, and four writes. Its hashes are the ID, the leaf, a node of the tree, and 64 bytes of deltas and digest.
With about 0.3 µs for parsing and checks, that is 0.9 µs, plus 0.25 µs for the stripe of 100 million accounts.

## Changes

| Change | Effect alone |
| --- | --- |
| Deltas and page hashes are committed by page range (version 5) | The proof falls from 155 to 2.1 MB. Sorting costs 0.06 to 0.13 µs per transfer, and the flush then writes in address order. |
| An account's count follows its balance in the overlay (version 5) | Two lookups per transfer that missed the cache now hit it. Not timed alone. A first comparison, 4.8 against 2.8 µs, was partly the machine's noise. |
| The writer of a snapshot reads the live table, and undoes later blocks | No copy. The longest `Begin` after a snapshot was 63 ms on two cores. |
| Values are packed in groups of 32 (version 5) | 1,600 MB of pages become 510 MB. Encoding a whole snapshot takes 0.3 s. |
| The ID index has buckets of ten entries in one cache line, and overwrites expired ones | 11 bytes per ID instead of 18, and no rebuild at a steady rate. A rebuild now reads the digests, at about 0.1 µs each, so shards are sized by a forecast, eight per block. |
| Increments | See below. |
| Flush, seal and restore use all cores | Not timed alone. |

The pages and the stripes are unchanged, so the upgrade only sorts and hashes 32 sections again. The ranges follow from a section's own highest page, so a reader needs no other height's state.

### Increments

A restart executed up to 36 blocks, at 0.33 s each. More snapshots would cost disk bandwidth, and fewer would lengthen the restart. The state already has what a redo log needs:
each block's deltas and digests. An increment is a snapshot without its pages and without the sections that its base has. It costs 64 bytes per uniform transfer.
Snapshots of large states became rarer in exchange, and are now sized for an erased node: the blocks of one interval take about as many bytes on a link as the snapshot.

## The first run with real nodes failed

One validator with ingress, on four cores, at 100,000/s for ten minutes. It peaked at 3,984 MiB. But **its restart took 36 s**, and its directory had no increment.
The node paced snapshots at 24 MiB per slot, so each took over two minutes, the next was already due, and increments waited for the same lane. No test had a state that large with the real pacing.

Now a snapshot of any size takes at most 1,024 steps, or about half of the shortest interval. Increments have their own lane. One of them ends at the snapshot's height,
so that the previous snapshot leads to the tip until the new one is complete.

That run also had 20 s with a p99 of 21 s, when writes to the shared disk took up to 2 s. Whether the node or its neighbors caused that is unknown.

## Results

The ledger alone on one core, in ns per transfer. Old is f2a2700d, and new is a commit shortly before 227ffead, which also prepares batches ahead (197e9a7c). The runs alternate.

| Accounts and traffic | Old, blocks 17 to 26 | New | Old, with a full window | New |
| --- | --- | --- | --- | --- |
| 10 million, skewed | 1,449; 1,530; 1,349 | 1,226; 1,366; 1,309 | 1,478 | 1,272 |
| 100 million, skewed | 2,071; 2,020; 1,910 | 1,601; 1,668; 1,630 | 1,928 | 1,498 |
| 10 million, uniform | 1,781; 1,752; 1,814 | 1,627; 1,612; 1,652 | | |
| 100 million, uniform | 2,576; 2,679; 2,515 | 1,793; 1,883; 1,714 | | |

So 100 million accounts cost the ledger 18% more with a full window, and 4 to 31% more while it fills. With 10 million accounts, `Begin` became slower while the window fills, by 0.04 to 0.18 µs:
it now sorts the deltas, and resizes the index from the digests. The ledger is about 1.5 times above the roofline for uniform traffic.

[performance.md](../docs/performance.md#100-million-accounts) has the three further runs with a real node. They had one validator, because the disk allowed no second copy of the blocks.
The API is most of that node's time, so its 2% between the two sizes says little. The profiles differ by 0.46 µs in the ledger and its snapshots, which would be 6 to 8% of a validator without clients.

### Misses

- **A restart takes 8.5 to 19 s.** Only 0.5 s of it is replay now. The restore is 12 to 28 s of CPU time, spread over first touches of 3 GB, the ID index and the stripes, and it varies with the host.
  The ID index could be built while the pages are read, and the stripes could be verified after the node has started.
- **An erased node got about 4 MB/s from one busy source**, which is half of the chain's rate. In that source's profile, the snapshot took 0.5 s, and the blocks for the concurrent replay 4.8 s.
  That replay was meant to be 2 MiB per 4 slots, but a range has at least one block, here of 20 MB. The pause now grows with the block. **That change is not measured**, and the source's limit on serving time is only the likely cause.
- The restore ran with the default `GOGC`, because the node lowered it only after its first block. That is fixed: 3.0 to 3.1 GB instead of 3.5 to 4.0.

## Not kept, or not built

| Option | Result |
| --- | --- |
| Huge pages for the whole heap | 3,866 against 3,956 ns with 100 million accounts, and 2,502 against 2,503 with 10 million, sharing one core. The profile's prefetches halved, but first touches take three times as long, which a restart pays. The microbenchmark had promised much more. |
| A Merkle tree over the accounts | Estimated at 18 hashes per uniform transfer, against 8 with 10 million: over 1 µs, and far beyond 20%. |
| 64 stripes | Saves 0.2 µs, for 460 MB more deltas in memory and in each snapshot. |
| Hashing packed pages | Estimated to save 40% of the stripe, or 0.1 to 0.15 µs. The upgrade would rehash all stripes at their old heights. It matters most at low rates, where 100 million accounts still cost up to 50 ms per block. |
| Balance and count side by side | Saves two writes, but the stripe must separate them again. Estimated to be even. |
| Buckets by `page mod 128` | One member's accounts would need every part. |
| A new ID table for each change of rate | No rehashing, but its first block would touch all of 360 MB. |
| Shorter digests, or a shorter window | Digests are 16 of an ID's 27 bytes. With 12, a member could find a collision with another's ID in about 2^69 steps. Keepers need 128 of the 165 blocks anyway. |

At 450,000/s the window therefore takes 4 GB by calculation, from 5 GB.
