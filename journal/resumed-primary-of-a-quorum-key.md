# A resumed primary of a key with two thirds forked the ledger

**Found by** an independent test of failover. The primary was paused, the operator confirmed the standby's takeover, and the primary resumed. Five of five runs forked. Commit 3c61a0d forks too.
So did two paused primaries that were a quorum together, and two that were cut off from all nodes and later reached each other first.

**Cause.** Only a process that was not `active` yielded to another instance of its key. Primaries that are a quorum finalize before any `duplicate` reaches them.

**Fix.** If the known pairs are a quorum, an instance of one returns to its first query after a pause of over a slot, or a slot without a responsive quorum. The pause is the longest interval by the monotonic clock,
the machine's sleep time and the wall clock. The check also precedes the release of each signature, and a process that stops voting drops the signatures that it has requested.
The process has current state only while its standby answers that it has not voted since. If that standby was connected and now gives no such answer, the replies of all validators need a confirmation.
A standby accepts a confirmation only a slot after its primary's last answer, so that no shorter pause suffices for a takeover. A validator without a standby is unaffected.

**The fix first stopped finality** after a pause or partition without a takeover, as an independent test of failover found. Peers ranked the interrupted primary and its standby equally. Their `duplicate` then took
the key's only current state, or they ignored the timeouts of a standby that had begun to vote. Now peers prefer an instance that votes, the standby of a large pair reports itself as slow beside the instance that voted last,
and that one keeps its current state as a standby. Random pauses also showed that an `fsync` across a pause marked the disk as slow for good, so it is measured again.
`TestInterruptedPairsResumeWithoutAConfirmation`, `TestRecoveringInstanceIsPreferredToOneThatDoesNotVote` and `TestPauseDuringAnFsyncDoesNotMarkThePrimaryAsSlow` cover these.
The same test found that primaries which finalized through a relay left `active`. Relayed validators and each new view now count as a quorum (`TestPrimariesOfAQuorumStayActiveThroughARelay`).

**Not fixable.** In each case the standby cannot reach the primary, and the primary gets no sign of a takeover:

- A cut-off primary that is a quorum has the messages of a run in which all other nodes have failed, where promise 5 demands finality. It keeps finalizing, so the confirmation is false.
- A primary whose clocks all stop has the clocks and messages of a run in which its standby fails. The same holds for a wall clock that is corrected only after the next block.
- A pause can follow any check. After the release of the finalizing vote, the block is final although the standby may lack it, as after a kill in the commit. A primary that waited for its standby would stop with it.

**Cost.** With 1 s slots, the first block after a pause of 4 s came in 0.8 to 1.2 s instead of 0.2 s. A confirmed takeover took about 3 s instead of 2.1 s.
A primary whose standby fails during the pause needs `marrow confirm-latest`. One whose standby was already down recovers as after a reboot.

**Tests.** `interruption_test.go` in the simulator, with a mutant for each part of the fix. Its expected failures are `TestDisconnectedPrimaryThatIsAQuorumDoesNotFork`, `TestPrimaryWhoseClocksAllStopDoesNotFork` and
`TestPrimaryThatIsPausedInACommitDoesNotFork`. On real processes, stakes of 100, 70/15/15 and 50/50 (paused) and 40/30/30 (cut off) forked before the fix, and in none of its runs.
