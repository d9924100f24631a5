# Snapshots that share their IDs, and capacity with compressed batches

**No capacity target is met. The best rate, about 100,000/s for 20 s, is no better than in [capacity-160.md](capacity-160.md).**

## Snapshots

Each snapshot wrote and hashed the whole ID window, so each ID about five times: 680 MB per snapshot at 100,000/s. IDs now go into packs that later snapshots refer to.

| Option | Decision |
| --- | --- |
| One file per block | 32 more fsyncs per snapshot. |
| Refer to the previous snapshot's packs | Writes each ID once, but one damaged file would lose both snapshots. |
| Refer to those of the one before the previous | Kept. Each ID is written twice: by calculation 205 instead of 530 MB of IDs at 100,000/s. |

The chunk hashes are gone too, since peers use hashes of parts that a server computes on demand. Neither this nor the limit of 384 MiB on the heap's headroom was timed
alone, or at a sustained rate with a full window. A restart still reads all IDs, builds their index and replays the blocks, so it is not expected to be faster.

## 160 one-core validators

10 million accounts, `--hot-ratio 0.2`, Zen 5, fresh machines, one run each, about c30d39a. A modified load generator stepped the rate, timed each request, and skipped
the final read of the blocks, so the checker did not run.

On 20 eight-core machines, half of the validators had huge pages, for a comparison that was not evaluated. Ranges are over four load machines and two windows of 10 s.

| Offered per second, 20 s each | p50, s | p99, s |
| --- | --- | --- |
| 60,000 | 1.35 to 1.54 | 2.41 to 2.70 |
| 100,000 | 1.40 to 1.43 | 2.45 to 3.40; one of eight above 3 |
| 120,000 | 2.42 to 3.04 | 7.4 to 11.9 |
| 140,000 | 2.9 to 7.5 | 9.4 to 53 |

At 120,000/s the machines were 0 to 24% idle, with 24 to 34% in the kernel. A validator used 56 to 86% of its core. The disks filled during the later steps.

For the disk space, eight minutes at 120,000/s were tried on 160 one-core machines. That failed from its first step of 80,000/s (p99 above 6 s), and never
recovered. The growth of the disks suggests 50,000 to 60,000/s settled. The median machine was 35% idle, the busiest 0%, with up to 23% steal time. All nodes stayed
active and logged no warning, with at most 1.7 GB of memory. **The cause is unknown.** Saturated relays, the leader's wait for reports and admission control are
candidates. 469af79 was not run on these machines, so a regression is not excluded. Finality held: one validator finalized 679 blocks in about 690 slots, and refused 139,000 transfers.

## Profile and roofline

µs per transfer of one pinned validator of four, without clients, at 100,000/s. The bounds are those of [dissemination.md](dissemination.md).

| Work | Bound | Measured | Share in the failed run of 160 |
| --- | --- | --- | --- |
| Signatures | 0.8 | 2.0 | 23% |
| Execution and state root | 0.5 | 1.4 | 29% |
| Receiving, hashing and relaying | 0.53 | 0.43 | 12% |
| Decompression | | 0.25 | 5% |
| History index | 0.2 | 0.33 | 7% |
| Block writes | 0.08 | 0.21 | 5% |
| All | 2.2 | 4.9 | |

That network held 130,000/s for 30 s with a p99 of 2.4 to 2.6 s, at 4.2 µs. Its other three validators had several cores.

## 16 validators at 20,000/s

Three alternating runs of 10 s on eight cores: `cpu_us_per_transfer`, with `stdlib_verify_us` over it in parentheses.

| Commit | IFMA (target 20) | AVX2 (target 11) |
| --- | --- | --- |
| c30d39a | 7.94 (11.6), 7.46 (11.3), 6.59 (8.9) | 12.61 (8.2), 11.84 (8.9), 11.86 (8.5) |
| 469af79 | 7.89 (12.1), 7.05 (12.1), 6.18 (10.4) | 12.42 (8.6), 11.98 (8.4), 11.00 (8.1) |
| c1218f3 | 7.43 (11.4), 7.88 (11.6), 6.02 (9.7) | 12.67 (8.5), 11.73 (8.1), 11.57 (7.8) |

c30d39a takes 3 to 4% more than 469af79 on average, which is about the cost of decompression.

## Estimated, and not built

| Option | Estimate per transfer |
| --- | --- |
| A coordinate hint for R | Saves up to 0.7 µs, and adds 32 bytes to the 92 on each link. |
| Batches of 96 KiB, which fit one frame once compressed | Saves 0.05 µs of batch signatures. |
| TLS records of 16 KiB | Saves 0.02 µs, for at least 32 KB per connection. |
| Direct or compressed block writes | Saves a part of 0.2 µs. |
