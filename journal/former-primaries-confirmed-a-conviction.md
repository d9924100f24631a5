# Former primaries confirmed a conviction after the payout

**Found by** a tester of the [check before a payout](convicted-after-payout.md), on real processes. Two of four validators failed over from paused primaries. A third node was paused
six blocks before a payout, which the standbys then approved. The three paused processes resumed, and the third answered `convicted` for the key that was paid out.

**Cause.** Each process confirmed that it had approved no payout, and the node counted that for its key. A former primary that has not yet seen the takeover knows nothing of its standby's approvals.

**Fix.** Only the active processes of one era form a quorum, so only those confirm.

- The query names the era, and a process in another one stays silent. So does a candidate, and a process whose key's incarnation has just changed.
- A process that has approved the end of its era stays silent too, unless that block penalizes the key. Over half of the stake approves a takeover, so each quorum of the old era has such a process.

**Cost.** If finality stalls at the end of an era just before a payout, the answer is `not_ready` in place of `convicted`. The evidence is stored and forwarded as before.

**Test.** `TestFormerPrimariesConfirmNoConviction`, with three mutants. On real processes, 10 of 15 answers were false before, and none of 15 afterwards.
