# Does the lab hide a bug by skipping entry proofs?

**The question.** The lab's clients set `SkipsEntryProofs`, because each makes one attempt per call.

**By the code.** Its only readers of entries are the slow subscribers, which discard them. The checker compares balances with its own replay of raw blocks. So no wrong answer of a node passes because of the flag.
But no scenario runs the verifying client, which could refuse an honest answer after a fault.

**The check.** Four validators with 300 ms slots ran for two minutes, with 14 era changes, five pauses, five kills and one erased disk. Each command got the nodes in a random order.
All 96 runs of `balance` and 64 of `statement` exited with 0, and so did one `watch` of 163 entries. No answer failed verification. This was one run, and is no scenario of CI.
