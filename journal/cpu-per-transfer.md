# CPU time per transfer

## Problem

`marrow-lab bench --validators 16 --rate 20000` must cost a validator at most one eighth of `stdlib_verify_us` per
transfer, and 640 validators must fit on 32 cores with headroom. **The first target is met with AVX-512 IFMA, and missed
by 9 to 18% without it.** [cpu-memory-costs.md](cpu-memory-costs.md) has the later work.

Two 32-vCPU AMD EPYC virtual machines were used. "Zen 3" (family 25, AVX2 only) ran nothing else. "Zen 5" (family 26,
IFMA) had light other load in the final runs. Both hosts have other tenants: `stdlib_verify_us` varied from 61 to 91 on Zen 3.

## Result

Three alternating runs of 30 s. Cells are `cpu_us_per_transfer`, with the run's limit in parentheses.

| Machine | Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Zen 5 | `baseline` | 12.20 (10.76) | 11.91 (10.35) | 10.69 (9.57) |
| Zen 5 | `aca759c` | 9.96 (10.62) | 8.69 (9.85) | 9.79 (10.52) |
| Zen 3 | `baseline` | 21.35 (11.31) | 18.62 (11.24) | 18.27 (10.93) |
| Zen 3 | `ffe1f80` | 10.94 (9.30) | 11.93 (10.93) | 11.84 (10.09) |

The worst ratio after the AVX2 kernels was an earlier run of `c31b665` on Zen 3: 10.40 (7.66). With `perf` attached and
a load average of 26, Zen 5 also missed: 11.19 (10.41).

With `--rate 200000 --transfers-per-transaction 1000 --duration 20s` on Zen 3, every run sustained the rate with no retry:

| Commit | CPU per transfer, µs | p99, ms | Peak RSS, MB |
| --- | --- | --- | --- |
| `baseline` | 3.65, 2.83, 2.86 | 2,788, 2,481, 2,565 | 694, 665, 705 |
| `ffe1f80` | 2.49, 2.42, 2.54 | 2,250, 2,249, 2,259 | 717, 723, 721 |

Those runs are shorter than the ID retention, so their memory had not reached its plateau.

## Each change alone

Zen 3, 16 validators at 20,000/s, 10 s, three rounds over all versions with the baseline's load generator. Each row
adds to the one above.

| Change | Commit | µs per transfer |
| --- | --- | --- |
| Start | `c37384f` | 19.63, 18.46, 18.11 |
| Timer slack of 1 ms | `293b3f1` | 16.53, 17.41, 16.97 |
| Cuts of up to 1 MiB while the seal is distant | `53a3380` | 15.80, 18.16, 16.16 |
| Bucket prefetch, and key tables for segments; neither ran on this machine yet | `bc1f949` | 16.19, 17.37, 16.14 |
| Tables written before they are probed, overlapped member lookups, fewer probes | `d092996` | 16.10, 17.09, 15.87 |
| Huge pages for the heap (not kept) | | 17.00, 16.83, 15.49 |

Only the timer slack, at 8%, exceeds the noise. The changes that share a row were not timed separately. In Zen 5 profiles,
the bucket gathers fell from 4.9 to 1.9% of the samples, and member lookup with authorization from 4.7 to 2.8%.

**Timer slack.** The Go runtime's monitor thread sleeps for 20 µs at a time after every wake-up of the process. That took 9% of
a validator's samples at 20,000/s and 19% at 500/s. Side by side on an overloaded Zen 5, 64 validators at 500/s took 69.6 µs
without the slack and 56.9 with it (one run). The thread exists before any package runs, so the node sets its slack and executes itself again.

**One thread per node on a crowded machine** (`ffe1f80`). Zen 3, 640 validators at 500/s for 20 s, alternating:

| `GOMAXPROCS` | µs per transfer | p99, ms | Peak RSS, MB | Start, s |
| --- | --- | --- | --- | --- |
| 2 | 65.2, 59.6, 54.2 | 2,878, 2,725, 2,582 | 77, 75, 75 | 42, 28, 27 |
| 1 | 50.9, 49.6, 49.5 | 2,579, 2,533, 2,571 | 62, 57, 57 | 28, 25, 24 |

With 16 validators it gave no clear gain and added 160 ms to p99 (one run, which limited the load generator too), so it applies from ten nodes per core.

## AVX2 kernels

The same commit took 11.5 µs on the overloaded machine and 20 on the idle one. The wrong guess was that idle cores lose
their caches between segments, which motivated the larger cuts. The cause was that the idle machine has no AVX-512; both call themselves "AMD EPYC".

Commit `c31b665` gives each kernel an AVX2 body on the same memory layout, so all Go code is shared. A 51-bit limb splits into
26 and 25 bits when it is loaded. The generator tracks each limb's bound and fails if an operand could exceed 32 bits or a sum 64.
Zen 3, µs per signature, range of three alternating runs:

| Case | Library | AVX2 |
| --- | --- | --- |
| Stream of 8,000 | 7.73 to 7.99 | 3.69 to 3.77 |
| Stream of 1,000 | 10.4 to 11.0 | 5.96 to 6.05 |
| Batch of 50 | 15.5 to 16.2 | 13.7 to 13.9 |
| Batch of 8 | 19.7 to 20.4 | 17.8 to 18.0 |
| Batch of 4 | 24.5 to 25.8 | 34.7 to 34.8 |
| Batch of 1 | 32.1 to 33.2 | 97.1 to 98.2 |

So groups of fewer than five stay on the library. Each of the seven fuzz targets ran 30,000 times on the AVX2 bodies with no
disagreement. `GODEBUG=cpu.avx512ifma=off` now selects AVX2, and `cpu.avx2=off` the library. A network of 8 IFMA, 4 AVX2 and 4 library
validators settled 200,000 transfers with `--invalid-ratio 0.02`, refused 1,148 invalid signatures, and passed the checker.
With its honest validators divided in the same way, `faulty-leaders.toml` passed too. That says nothing about the kernels' refusals: at that
commit its leaders forged only votes and proposals, and no test put an invalid transaction signature into a streamed block. The `forged_transfers` behavior now does.

## Tried and not kept

Small uncommitted edits, each run once for 14 s beside its predecessor on Zen 5:

| Change | Before, µs | After, µs | Reason |
| --- | --- | --- | --- |
| Unrolled scalar products, together with the pool's ID filter | 9.60 | 9.67 | No gain. The filter (`aca759c`) stays for large blocks, where those lookups were 2.4% of the samples. |
| Up to 4,096 signatures deferred across full segments | 9.67 | 9.54 | Within the noise, and it can leave more work for the seal. |
| Huge pages for the heap | 9.65 | 11.15 | Slower, although a page fault cost 0.4 µs per 4 KiB instead of 2.8 in isolation. |
| Timer slack of 4 ms | 9.74 | 9.19 | p99 rose by 20 ms, and a node with one thread would wait longer for its processor during an fsync. |

## Roofline and what is left

The bound counts only arithmetic that the present formats require, at the measured speed of its kernels. It is an estimate in µs per transfer:

| Work | IFMA | AVX2 |
| --- | --- | --- |
| Decoding R, and 16 bucket additions | 0.62 | 2.15 |
| Ingress verification of one sixteenth, in batches of 100 | 0.33 | 0.86 |
| BLS, about 7 ms per second | 0.35 | 0.35 |
| SHA-512, SHA-256 and AES-GCM, from profile shares | 0.6 | 1.0 |
| Sum | 1.9 | 4.4 |

The node is at five and 2.7 times these. The rest is spread widely. A Zen 5 profile of `1caeeda`:

| Part | Share |
| --- | --- |
| Block signatures, the leader's included | 20% |
| Ledger | 18% |
| Go scheduler and monitor thread | 12% |
| HTTP and ingress, of which signatures are 4% | 12% |
| TLS and sockets | 9% |
| Block writes | 4% |
| History | 4% |
| BLS and watermarks | 4% |
| Pool | 3% |
| SHA-256 of each segment, twice | 3% |

Cache misses are part of most rows: on the loaded Zen 5, a dependent load took 16 ns in 512 KB of data and 166 ns in 2 MB.

Not built: the leader could send the x coordinate of each R, which replaces the square root (1.25 µs with AVX2) by a curve check.
That is about the remaining gap on Zen 3, but it adds 32 bytes per transaction to every link. Hashing each segment once would save about 1.5%.
