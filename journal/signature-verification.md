# Ed25519 verification

## Problem

A validator may spend one eighth of a standard-library verification per transfer, for all of its work. On the test
machine (AMD EPYC, family 26, 2.6 GHz nominal) that verification took 51 to 103 µs, with a median of 73. The budget is
about 9 µs, and the batch verifier of curve25519-voi alone took 19 µs or more per signature.

Two loads matter. Every validator verifies every block (`Stream`). The API also verifies its share of the traffic in
batches of 1 to 50 (`Batch`); at 51 µs for a batch of one, a share of 1/16 costs 3 µs per transfer.

## Method

`go test ./internal/base/crypto/ed25519 -run '^$' -bench . -cpu 1 -benchtime 15ms -count N`, with 1,000 keys, Zipf skew and
messages of 130 to 160 bytes. The machine was heavily oversubscribed (load average 70 to 550 on 32 cores), and one binary
varied by 50% between runs. The versions in one table therefore ran side by side in many short runs. Cells are
minimum / median / maximum in µs per signature. Compare within a table only.

## Each change alone

Each row adds one commit to the row above (90 samples).

| Change | Commit | Stream of 8,000 | Batch of 1 | Batch of 16 |
| --- | --- | --- | --- | --- |
| The library's batch verifier, once per segment | 0bf97f9 | 19.3 / 22.6 / 27.9 | 50.8 / 66.7 / 86.0 | 22.8 / 30.8 / 44.0 |
| One term per key, unreduced scalar sums, cached keys | bfb9858 | 8.13 / 9.59 / 13.2 | 36.0 / 46.3 / 58.3 | 18.3 / 24.9 / 32.1 |
| IFMA point decoding and persistent buckets | ee2d5bc | 1.86 / 2.30 / 3.37 | 33.2 / 46.3 / 65.7 | 16.1 / 22.6 / 28.2 |
| Per-key tables for small batches | 75a2f1d | 1.57 / 2.35 / 3.39 | 14.5 / 20.4 / 79.4 | 5.46 / 7.95 / 14.1 |
| Eight-lane SHA-512 | 9fafda8 | 1.23 / 1.78 / 2.12 | 17.0 / 20.1 / 58.6 | 6.01 / 7.61 / 20.8 |

Smaller changes, from a second series (375 samples):

| Change | Commit | Stream of 8,000 | Batch of 1 | Batch of 16 |
| --- | --- | --- | --- | --- |
| Start | 9fafda8 | 1.15 / 1.76 / 5.65 | 13.9 / 21.1 / 108 | 4.97 / 7.29 / 17.6 |
| Digits in an array | 536b57b | 1.14 / 1.83 / 5.54 | 14.2 / 22.0 / 97.7 | 5.01 / 7.51 / 18.2 |
| Prefetched table rows | eef0352 | 1.21 / 1.81 / 5.94 | 13.4 / 20.2 / 91.3 | 3.65 / 5.61 / 30.8 |
| Aligned and overlapped bucket additions | f4b5ae3 | 1.10 / 1.76 / 4.53 | 12.9 / 19.8 / 85.2 | 3.54 / 5.63 / 15.6 |

Wrong guesses:

- The profile attributed 7 to 12% to the functions that extract digits, but the digit array gained nothing.
- Aligning the bucket additions gained 3% of the median, which is within the noise.
- Two small edits of 3b6dc8b (medians 1.70, 19.4 and 5.70) were measured in the second series and never committed.
  A pooled, aligned workspace for the tables gave 1.75, 19.1 and 5.49. Separate accumulators for the low and high halves
  of a multiplication, which halve its dependency chains, gave 1.94, 20.9 and 6.22.

## Design

- **Combined equation.** Coefficients come from ChaCha8, seeded from `crypto/rand` for each equation. They have 127 bits:
  a 128th would need a 17th signed digit and so a third vector addition, and the curve offers about 126 bits anyway.
  Products of coefficient and digest accumulate unreduced, so only keys pay for a reduction. At most 2,048 keys are
  pending, which bounds memory and `Verify` for a block full of distinct keys.
- **One lane per window.** With one point per lane, two lanes can select the same bucket. With one window per lane they
  cannot, and a signature is exactly two vector additions. The buckets take 660 KB and fit the L2 cache.
- **Tables below 144 signatures.** An empty combined equation costs 270 µs. A 10 KiB table per key cuts a verification
  to 31 doublings, needs no coefficient, and gives each signature its own verdict. With four signatures or fewer, each
  spreads over several lanes. The LRU cache holds 1,536 tables. A batch of one that misses it took 68 µs (one run of
  200 ms, in which the library's single verification took 43 µs), so unverified keys cannot make it much worse than no cache.
- **Invalid signatures.** A failed range is split into 16 parts. Bisection would pay for twelve levels at 4,000
  invalid signatures.
- **Signing** stays on the library's constant-time code: a median of 17 µs against the standard library's 31 µs.
  The single `Verify` also stays on the library, as the independent reference of the tests.

## Result

Commit 3b6dc8b, 24 samples. The portable column ran with `GODEBUG=cpu.avx512ifma=off`.

| Case | IFMA | Portable |
| --- | --- | --- |
| Stream of 1,000 | 1.65 / 2.62 / 3.08 | 8.29 / 11.5 / 20.0 |
| Stream of 8,000 | 1.14 / 1.70 / 2.41 | 6.65 / 9.41 / 11.9 |
| Stream of 120,000 | 1.01 / 1.52 / 1.79 | 6.79 / 8.78 / 11.3 |
| `Stream.Verify` after 8,000, in ms | 1.35 / 2.10 / 2.58 | 7.19 / 9.88 / 19.1 |
| `Stream.Verify` after 120,000, in ms | 1.42 / 2.30 / 3.66 | 4.69 / 6.60 / 9.23 |
| Batch of 1 | 12.5 / 16.5 / 35.6 | 33.9 / 43.5 / 66.2 |
| Batch of 16 | 3.73 / 5.33 / 11.1 | 16.9 / 24.1 / 34.8 |
| Batch of 200 | 2.85 / 3.91 / 4.91 | 11.9 / 16.4 / 26.3 |
| Batch of 4,000 | 1.26 / 1.78 / 3.11 | 8.68 / 10.6 / 13.5 |
| The same, one invalid | 3.81 / 5.42 / 7.52 | 20.4 / 27.1 / 33.2 |
| The same, all invalid | 9.18 / 10.6 / 13.9 | 65.4 / 90.8 / 111 |
| The same, all invalid, every key uncached | 16.0 / 20.4 / 57.4 | 77.1 / 102 / 127 |

The portable path alone uses the whole budget, and its `Verify` misses the goal of 2 ms. The key terms have full-size
scalars that are not final until the last signature, so they cannot move to `Flush`.

## Roofline

A field multiplication issues 55 vector multiplications and a squaring 35. Decoding R takes 253 squarings and 17
multiplications for eight points, or 1,224 instructions per signature; the two bucket additions take 770. At an assumed
two per cycle and 2.6 GHz, that is 0.38 µs. In one run of `BenchmarkKernels` the kernels alone took 0.62 µs (0.39 for
decoding, 0.23 for the additions), because carries compete for the same ports. The remaining 0.4 µs is message copies,
transposition of buckets, scalar products, SHA-512 and the key map; each was 3 to 11% of the profile.

## Correctness

The generator tracks an upper bound for the limbs of every value, inserts a carry wherever an IFMA operand could exceed
52 bits, and fails if a limb could exceed 64. Both backends accept the 196 ZIP-215 vectors. Fuzzing found no disagreement:

| Target | Reference | Executions |
| --- | --- | --- |
| Field kernels and point kernels, with extreme limbs | `math/big` | 519,534 and 269,199 |
| Decoding, with every non-canonical y | filippo.io/edwards25519 | 913,186 |
| Buckets and tables, with extreme digits | filippo.io/edwards25519 | 62,327 and 187,727 |
| Mutated keys and signatures | curve25519-voi | 133,031 |
| Batches with torsion, non-canonical encodings and corruptions | curve25519-voi | 20,000 |

One timed run of the last target failed at its time limit without a failing input, and its message was not kept. Of 75
short timed runs, two then failed at the time limit with `context deadline exceeded` from the Go fuzzing engine. The
figure above is from a run limited by count.
