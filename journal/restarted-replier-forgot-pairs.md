# A restarted replier let unregistered pairs fork the ledger

**Found by** an independent test of the core, in [the rule for pairs](pairs-with-a-third.md).

**Symptom.** With stakes of 30, 20, 25 and 25, the last two were unregistered pairs. The second validator restarted while a partition began, and both standbys took over.

**Cause.** The recent standbys were only in memory, so the repliers that reported the pairs held under a third.

**Fix.** `data/standbys` stores them. Two more ways to lose a pair were closed. The blocks of a sync no longer count toward the 64, and a process that has taken over counts its own key.
Without the latter, a second partition soon after a takeover forked the simulator's ledger. Each change only adds reports, so no query ends earlier.

**Cost.** One small write when a pair begins or expires. A restart begins the 64 blocks again.

**Remainder.** A replier knows no pair if it has been down since before the standby started, or has lost the file. Its side then equals one whose second hosts started during the partition,
except for reporters with under a third of the stake. Those could be Byzantine, and must not be able to stop a recovery.

**Tests.** `TestReplierRemembersUnregisteredPairsAfterAnOutage` and `TestPairStillCountsAfterItsTakeover`. `TestReplierThatHasMissedAStandbyDoesNotAllowAFork` is an expected failure.
