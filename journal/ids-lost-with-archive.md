# A damaged archive could stop all payments once the validators were replaced

- **Found by:** a documented limit. The simulator's convergence check also excused disks that had pruned into an archive.
- **Cause:** with an archive, a node kept no ID lists, which are the only form in which peers can copy IDs. One lost object then left every new validator without them.
- **Fix:** validators keep the lists despite an archive, read missing ones back, and copy from peers what the archive lacks. The excuse is removed.
  A node with an archive no longer answers `pruned` for a block of which it has only the list.
- **Cost:** about 17 more bytes per pruned ID on such a validator: 38 in all, or 13 GB a day at 4,000 transfers/s. This is computed, not measured.
- **Open:** a block whose last copy is lost cannot be rebuilt from its hashes. Lists cannot be checked against headers either, so a copy needs a third of the stake.
- **Tests:** `TestIDsOutlastADamagedArchiveAndTheReplacementOfValidators`, `TestIDsOutlastTheArchiveAndEveryDisk`, `TestValidatorWithAFailingArchiveReportsNothingAsPruned`.
  The set-up of `TestArchiveEndsTheRefusalsOfNodesThatCouldNotCopyItsIDs` relied on the bug, and now deletes the indexes.
