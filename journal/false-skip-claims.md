# False skip claims delay a slow network

**Found by** a review of [the fix for skipped views](skipped-views-ran-to-their-timeouts.md). **Fixed, except for the first slow block.**

**Symptom.** In the simulator, a validator with 30% of the stake withholds its signatures, and each job takes an eighth of a slot without delaying probes. Blocks are then about 3 slots apart. Once
that validator also claims to skip every view, gaps reach 16 slots and more. With jobs of a sixteenth of a slot, the longest of 12 gaps rose only from 1.9 to 2.5 slots.

**Cause.** A leader times out after the unscaled limit if the skipping validators would complete its signatures. That ends 8 views after each block, and then three of four.

| Option | Result |
| --- | --- |
| Scale that limit to 1.5 times what the last finalizing view needed | Built. The longest of 12 gaps fell to 6 slots, but with jobs of a sixth of a slot it was still over 20, against 4.8 without the claim. Removed. |
| Believe each validator for only two views per block | Not built. Several faulty keys can take turns, and a correct validator that restarts twice in a stall would cost the raised timeouts again. |
| Drop only that limit while recent views were slow | Built. With jobs of a sixth of a slot, gaps still reached 40 slots: ending the faulty leader's own views at once had the same effect. Removed. |
| Ignore all claims of up to a third of the stake while recent views were slow | Chosen. |

**Fix.** Each node tracks the highest share of an unscaled limit that a finalizing view has needed, and halves it with each block. From two thirds on, it ignores those claims.

| Job duration in slots | Longest of 120 gaps, without the claim | With it, before | With it, now |
| --- | --- | --- | --- |
| 1/12 | 2.7 | 11.1 | 2.7 |
| 1/8 | 4.4 | over 40 | 4.4 |
| 1/6 | 6.0 | over 40 | 6.0 |

**Cost.** After a slow block, a view that a correct validator skips runs to its timeout. Since then, 6 of 52,000 random runs have exceeded 4 slots. The three that were replayed without the fix passed, among them seed 449580 at commit 00413b0, with two faulty validators of eight and a new one.
The fix is kept, because the gaps that it removes had no bound. `TestViewOfASkippingLeaderEndsAtOnceAfterASlowBlock` is the expected failure.

**Open.** A network that has just become slow has no such block yet, so the claim still delays its first one.

**Tests.** `TestFalseSkipClaimDoesNotDelayASlowNetwork`. `TestFalseSkipClaimDoesNotDelayTheFirstSlowBlock` is an expected failure, and passes without the claim.
