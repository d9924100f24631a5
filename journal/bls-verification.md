# BLS verification

## Problem

Each voting round waits for a signature at every validator, one aggregation at the leader, and a verification
of 640 to 1,000 keys at every node, often on one core. The same proof arrives again in later messages.

## Measurements

`go test -run '^$' -bench . -cpu 1 -count 2 ./internal/base/crypto/bls`, on one core of a shared AMD EPYC host.

| Operation | Time |
| --- | --- |
| Verify 1 / 640 / 1,000 keys, with keys and message point cached | 1.3 to 1.6 / 1.9 / 2.2 ms |
| Aggregate 640 shares | 1.3 ms |
| Verify 640 keys with the `blstest` fake | 6 µs |

| Technique | Without | With |
| --- | --- | --- |
| Cache of decompressed keys, 640 keys | 65 to 69 ms | 1.9 ms |
| Cache of passed checks, 640 keys | 1.9 ms | 24 to 30 µs |
| Hash-to-G2 cache, measured in `Sign` | 1.0 to 1.2 ms | 0.4 ms |
| Random linear combination, 2 checks of 640 keys | 2 × 1.9 ms | 2.9 ms |
| The same, 256 single-key checks of 2 messages | 256 × 1.3 ms | 44 to 45 ms |

## Decisions

- **Blinding is multiplicative.** `Sign` computes (k/r)·(r·H) with a fresh r, at the cost of a second multiplication.
  The usual k + r·order has no effect here: gnark-crypto's lattice decomposition removes the multiple.
  Timing leakage was not measured.
- **Each signature of a batch gets its own subgroup check.** The cofactor of G2 has the factor 13, so checking only
  the combination would accept an invalid point once in 13 times, and nodes would disagree about a block.
- **Coefficients have 64 bits, and the first is 1.** A single check then uses the batch code with no multiplication.
- **Failed checks are not cached**, so invalid input cannot evict a passed check.

## Not tried

Adding 640 keys takes about 0.5 ms of the 1.9 ms. Batched affine addition, or subtracting absent signers from a
cached total, could save part of that. It is under 0.1% of a slot per round.
