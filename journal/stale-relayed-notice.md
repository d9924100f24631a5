# A status said "no permit is possible" while blocks were finalized

**Found by** an independent test on real processes, in one run of four. Three validators shared a digest store that failed for 12 s or more, and four others reached them only through a relay.
A minute after the repair, one of the four was ready, and still reported the wait.

**Cause.** A candidate relays its notice to the next leaders only while it requests a registration. Nothing tells them when it is registered again, so they kept counting it as a candidate.
They used the same census to choose a permit as leaders.

**Fix.** A node forgets a notice that describes an unconnected instance as unregistered, at the fifth block without a repetition. The role in the instance's relayed answers then decides, as it does for one that never sent a notice.
A candidate repeats its notice in each of the three views up to a leader's own, and nothing expires while finality waits.

**Not chosen.** Hiding the wait beside a recent block would leave the census wrong. Relaying every notice would correct a node only before its next view, and cost messages on each cut.

**Cost.** One pass over the notices for each block. The old count can still show for four blocks after the repair.

**Test.** `TestStatusIsCurrentAfterAStoreOutageBehindARelay`, which fails with the same waiting reason without the fix.
