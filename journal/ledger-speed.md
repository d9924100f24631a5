# Ledger speed

## Problem

The ledger's budget is 0.7 µs of CPU per transfer for everything except signatures. The first version (with a
dense balance array, pointer-free tables and no allocation per transfer) took 1.6 to 2.5 µs, depending on the
machine's other load. **The budget is still missed: the result is 1.55 to 1.73 µs.**

All figures are from one core of a 32-vCPU AMD EPYC virtual machine whose load average was 40 to 900 throughout.
The standard library verified one Ed25519 signature in 67 to 76 µs there. No run had a quiet machine. Versions ran
at the same time, so compare only within a column.

    go test ./internal/ledger -run '^$' -bench 'Execute/rate=20000$/size=1/skewed=true' -cpu 1 -benchtime 250x

The workload has 10 million accounts drawn by Zipf's law (exponent 1.01), 40,000 single transfers per block with
new 16-byte IDs, and no memos.

## Changes

Nanoseconds per transfer:

| Version | Run 1 | Run 2 | Run 3 | Effect alone |
| --- | --- | --- | --- | --- |
| First version | 2,527 | 2,454 | 2,476 | |
| SHA-256 of IDs, leaves and pages in 16 AVX-512 lanes (3f64ad3) | 2,295 | 2,129 | 2,190 | 9 to 13% less |
| `PREFETCHT0` as each address is known (0eb27c5, removed) | 2,815 | 2,589 | 2,638 | 20 to 23% more |
| Loads again, with a second cache line per probe and no nil check on pages | 2,273 | 2,006 | 2,184 | 0 to 6% less than 3f64ad3 |
| ID insertion sorted by shard | 2,248 | 1,990 | 2,018 | 1 to 8% less |
| Outcome tree preallocated from the parent's size | 1,894 | 1,792 | 1,840 | 9 to 16% less |

The two small gains are near the noise. Preallocation halved the garbage, from 16.4 to 7.7 MB per block.

| SHA-256 of | `crypto/sha256` with SHA-NI | 16 lanes |
| --- | --- | --- |
| 40 bytes | 118 ns | 38 ns |
| 100 bytes | 180 ns | 57 ns |
| 4,096 bytes | 2,947 ns | 1,177 ns |

gohashtree takes 57 ns, but only for messages of exactly 64 bytes. Padding leaves to that size would have helped only
short IDs with no memo, so the ledger has its own kernel and the formats stay plain SHA-256.

## Wrong guesses

- **Prefetch instructions beat loads.** They retire at once, so they should overlap with parsing. In the profile the
  instruction itself took 460 ns per transfer. Independent loads in a tight loop are faster here.
- **Huge pages remove the cost of random access.** With `MADV_HUGEPAGE` on the heap (506 of 532 MB in huge pages) a
  transfer took 1,658 ns, against 1,665 ns without. The host's page size is unknown, and may explain it.

## What is left

From the profile of a run at 1,650 ns per transfer:

| Part | ns |
| --- | --- |
| Cache misses in hash tables, and probing | 390 |
| Cache misses on balances and their differences | 220 |
| SHA-256 of each batch, and of the state's sections | 160 |
| Parsing and validation | 120 |
| Member lookup and authorization | 120 |
| The 16-lane kernel | 100 |

Not built:

- A batch hash over 1 KiB chunks could use the 16 lanes. It changes the header's transactions hash.
- Inserting an ID at its lookup would save one of its two cache misses. The index would then hold entries of losing
  branches, which need their own bound during a halt.
