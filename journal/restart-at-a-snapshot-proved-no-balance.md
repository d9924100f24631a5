# A restart at a snapshot's height proved no balance without a quorum

**Found by** an independent test of stale reads. The network lost its quorum at the height of a snapshot. After a restart, `statement --stale` and `balance --stale` waited for a next block.

**Cause.** A proof needs the state before the last block. The [fix for halted nodes](halted-node-at-a-snapshot-served-no-statement.md) had left that cause.

**Fix.** If the newest snapshot is that of the tip, the node replays from the previous one. If that fails or would be a long replay, it loads the tip's snapshot, and has no proof until its next block.

**Failed first.** After a failed replay, the first version searched all snapshots again. If the tip's was damaged too, it took the partly replayed ledger for the genesis state, and the node exited
(simulator seed 332472). It now keeps the replayed blocks. `TestNodeStartsWithDamagedSnapshotsAndAMissingBlock` covers that.

**Cost.** Such a start replays one snapshot interval, as a start just before a snapshot does.

**Test.** `TestNodeThatRestartsAtASnapshotProvesBalances` fails without the fix.
