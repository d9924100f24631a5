# Restored peers confirmed an old block

**Found by** an independent record check with seven of eight disks restored: a standby served balances 7 to 10 blocks old as current. On five processes, a validator that had missed a transfer did the same
once one restored peer had connected.

**Cause.** A node serves an old block as current while over a third of the stake has no later one. A restored validator counted although it had not recovered, and so could not know.

**Fix.** A validator counts only while one of its instances may vote.

**Cost.** While restarted validators wait for a quorum, and the others hold at most a third, reads need `--stale`.

**Test.** `TestRestoredPeerDoesNotConfirmTheLastBlock` fails without the fix, and so does the case with five processes.
