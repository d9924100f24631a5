# CPU time per block

## Problem

With 500 ms slots, a block's fixed cost doubles the cost of 4,000 transfers/s. It was about 40 ms among 64 validators on Zen 3, and the goal is 20.

`perf` over all processes of `marrow-lab bench --validators 64 --rate 4 --slot 500ms`, on a busy Zen 4 host, gave 30 ms:

| Part | ms |
| --- | --- |
| BLS: four verifications of six aggregates, four hashes and four signatures | About 13.5 |
| The event loop: messages 1.9, consensus 1.5, timers and reports | 5.7 |
| The Go scheduler, for about 70 wake-ups | 3.0 |
| The lab's own status requests and vote stream | 1.8 |
| Fsyncs and the digest store | 1.4 |
| Reading from peers | 1.1 |

The library's assembly has no frame pointers, so the first row is what the others leave.

## Changes

| Change | Alone |
| --- | --- |
| A square root in the base field for hashing to the curve | A signature of a new message takes 1.0 instead of 1.26 ms. |
| A cache of summed keys | A check of 640 known signers takes 0.2 instead of 0.9 ms more than one of a single signer. |
| One Miller loop for the checks of equal signers | Two checks take 2.42 instead of 2.68 ms. |
| No polling while the leader's segments are on time | About 11 fewer wake-ups per slot; not timed. |
| Small validators are asked only for their vote for F, and late only by the leader | One verification, signature and fsync fewer on half of 64 validators, or three quarters of 640; not timed. |

The first three rows are single runs on shared cores.

Alternating on six hardware threads, dd5dcd45 took 20.0, 19.2 and 19.3 ms, and the result 17.7, 18.7 and 16.5 ms. That includes other changes of the same day, and the lab's requests. So the gain is
about a tenth. The old code met the goal in that hour too, and took 30 to 42 ms while the host was busy. On Zen 3, expect about 35 ms.

## Not built

| Option | Reason |
| --- | --- |
| Pairings with AVX-512 IFMA | Perhaps 6 ms, for a second implementation of the field tower, and nothing on older processors. |
| A shorter blinding factor for signing | 0.6 ms, for less protection of the key. |
| Verifying the parent's certificates together with the late votes | About 1.5 ms, and only with collectors at several sites. |
