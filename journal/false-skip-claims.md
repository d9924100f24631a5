# False skip claims delay a slow network

**Found by** a review of [the fix for skipped views](skipped-views-ran-to-their-timeouts.md). **Open.**

**Symptom.** In the simulator, a validator with 30% of the stake withholds its signatures, and each job takes an eighth of a slot without delaying probes. Blocks are then about 3 slots apart. Once
that validator also claims to skip every view, gaps reach 16 slots and more. With jobs of a sixteenth of a slot, the longest of 12 gaps rose only from 1.9 to 2.5 slots.

**Cause.** A leader times out after the unscaled limit if the skipping validators would complete its signatures. That ends 8 views after each block, and then three of four.

| Option | Result |
| --- | --- |
| Scale that limit to 1.5 times what the last finalizing view needed | Built. The longest of 12 gaps fell to 6 slots, but with jobs of a sixth of a slot it was still over 20, against 4.8 without the claim. Removed. |
| Believe each validator for only two views per block | Not built. Several faulty keys can take turns, and a correct validator that restarts twice in a stall would cost the raised timeouts again. |

**Test.** `TestFalseSkipClaimDoesNotDelayASlowNetwork` is an expected failure. It first requires the deadline without the claim.
