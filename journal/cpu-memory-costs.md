# CPU time per transfer: parsing, allocation and page size

## Problem

This continues [cpu-per-transfer.md](cpu-per-transfer.md). With 16 validators at 20,000/s, `stdlib_verify_us` over
`cpu_us_per_transfer` should be 20 with IFMA and 11 with AVX2. **Both targets are missed by a factor of two or more.**
One of 160 validators at 90,000/s took 4.85 µs per transfer, and 200,000/s needs less than 3.5.

## Result

Alternating runs of 30 s on a 32-vCPU Zen 5 virtual machine with a load average of 35 to 70. Cells are µs per transfer, with
the ratio in parentheses. AVX2 is the same machine with `GODEBUG=cpu.avx512f=off,cpu.avx512ifma=off`.

| Instructions | Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| IFMA | `c1218f3` | 6.60 (8.7) | 7.15 (7.9) | 6.75 (8.6) |
| IFMA | `8d07137` | 6.63 (8.7) | 6.71 (8.5) | 6.69 (8.5) |
| AVX2 | `c1218f3` | 10.42 (5.4) | 10.87 (5.2) | 10.61 (5.4) |
| AVX2 | `8d07137` | 10.27 (5.5) | 10.39 (5.5) | 10.24 (5.4) |

With IFMA the difference is within the noise. The commits also differ in protocol version 2 and in batch dissemination.
Before the changes below, one run of 20 s at `b08359f` took 7.16 µs.

## Method

Benchmarks on different cores varied by 50% between runs. So all versions ran at once on one core, under `taskset`, on each of five cores.
The ratios then agree within about 5%. The versions also evict each other's caches, as the parts of a node do.

## Each change alone

Time relative to the first row, as the median and range of five cores. Each row adds to the one above.

| `BenchmarkExecute`, single transfers at 20,000/s | Commit | Time |
| --- | --- | --- |
| Release | `c1218f3` | 1 |
| Protocol version 2 | `b08359f` | 1.03 (1.01 to 1.05) |
| Parsing in place, text validation by table | `4a2ac68` | 0.99 (0.98 to 1.03) |
| One lookup per ID and member | `0704a6c` | 0.93 (0.92 to 0.97) |
| Merkle levels in pages | `8f7a1e4` | 0.95 (0.93 to 0.98) |

Compacting a table without branches before its rebuild (`a57126c`) took 0.98 (0.96 to 1.01) of its parent's time. Over 100 blocks instead of 30,
the result is 0.96 (0.93 to 0.96) of the release. With 1,000 transfers per transaction, over 10 blocks, it is 0.89 (0.89 to 0.93).

| `BenchmarkStream/40000` | Time |
| --- | --- |
| `b08359f` | 1 |
| Unrolled scalar products | 1.00 (1.00 to 1.01) |
| A direct-mapped cache before the key map | 0.98 (0.97 to 0.99) |
| Eight digits recoded per word (`8d07137` has all three) | 0.95 (0.94 to 0.96) |

The message of `435f306` claims 15%. That came from two different cores, and is wrong.

Three changes remove allocations that only profiles of 160 or more validators showed. Their effect on a node was not timed.

| Change | Commit | Cost before |
| --- | --- | --- |
| Merkle levels in pages | `8f7a1e4` | 14% of allocated bytes, because block sizes vary. The benchmark's do not, so it shows only the 2% cost. |
| Pooled frame buffers | `082550e` | 15% of allocated bytes at 90,000/s |
| A block's size reserved before encoding | `57a3291` | Up to 11% of the CPU time of a node that served lagging peers |

`batchsha` stays: without its kernel, execution takes 1.15 instead of 0.95, which is 21% or about 0.25 µs more.

## Huge pages

`3dd89cd` advises huge pages for the heap above 64 MiB. The first touch of 4 KiB took 2.3 to 2.8 µs with small pages. With huge pages it took
14 µs once, and 0.25 µs just after they were freed. The probable cause is that the host does not back the guest's large free ranges.

| Side by side, one run each | Small pages, µs | Huge pages, µs |
| --- | --- | --- |
| 16 validators, 20,000/s, 16 s | 7.33 | 7.61 |
| 4 validators, 60,000/s, 10 million accounts, 14 s | 7.97 | 8.20 |
| The same for 60 s, on an overloaded machine (p99 above 9 s in both) | 8.40 | 8.30 |

In the first row, page faults took four times as long and peak RSS rose from 154 to 238 MB. A profile late in the last run had 6% fewer samples
with huge pages, so a long-running node would gain a little. That did not justify the memory, 30 ms more at start, and a dependence on how
the Go runtime maps its heap. It was not tried on fresh machines, where small pages may pay the host's cost too.

## Other options not kept

| Option | Result |
| --- | --- |
| Cache-line buckets probed without branches (`eecaca0`) | Execution 8% slower |
| Groups of 64 items; one cache line per balance difference; all prefetch loads in one loop | Each within 1% |
| Profile-guided optimization | 6.86 to 6.72 µs (one run), for a profile that needs maintenance |
| Signature jobs of 512 KiB, together with 4,096 buckets in the history's ID table | 6.89 to 6.69 µs (one run). Larger jobs leave more work for the seal. |
| No code change: each node pinned to one core with `--cpus` | 7.16 to 6.25 µs (one run) |
| A coordinate hint for R (not built) | Saves about 0.3 µs with IFMA, and adds a fifth to the bytes of each link. With 160 validators, the kernel and the network tunnel already took 2.5 µs per transfer. |

## Roofline

Estimates in µs per transfer with IFMA, at 16 validators. The bound is the measured time of the arithmetic kernels that the formats require.
The other column scales a profile of `435f306` to 6.7 µs.

| Work | Bound | Measured |
| --- | --- | --- |
| Signatures of batches' transactions | 0.65 | 1.35 |
| Ingress signatures, for one sixteenth | 0.25 | 0.45 |
| Execution | 0.15 | 1.2 |
| Peer messages, their hashes and signatures | 0.25 | 0.9 |
| BLS | 0.2 | 0.25 |
| HTTP, ID checks and the pool, for one sixteenth | | 0.8 |
| Go scheduler, with about 600 context switches per second | | 0.9 |
| Block writes and history | | 0.45 |
| Other | | 0.4 |
| Sum | 1.5 | 6.7 |

A ratio of 20 is 2.9 µs, which leaves 1.4 for everything but arithmetic; that part takes 5.2. With AVX2 the node takes 3.6 µs more, nearly all
of it arithmetic, so its bound of about 5 µs is already the whole target of 5.2. That target needs less arithmetic, such as the coordinate hint.
A third of execution is cache and TLB misses. Ingress shrinks with the validator count, and the scheduler and BLS with the rate.
