# A restored validator ignored its halt if tmpfs had a wrong mode

- **Found by** a tester who read [the late use of tmpfs](tmpfs-unusable-at-start.md). On real processes, a halted validator's home was replaced by an old copy while `/dev/shm/marrow-UID` had mode 755.
  The validator became active on the other branch, and stayed so after the mode was repaired.
- **Cause:** the markers counted as absent while the directory was unusable for the digest, and only the start read them.
- **Fix:** the node reads the markers whenever only its user can write the directory. Otherwise it reads them within 4 slots of the repair, as it does with a persistent store.
- **Remains:** until that repair, a node runs if another user can write the directory. To trust such markers, or to wait, would let any local user stop a validator.
- **Tests:** `TestHaltMarkerIsReadUnlessOthersCanWriteItsDirectory` and `TestHaltOnATmpfsThatWasUnusableAtTheStartIsRead`. `TestHaltSurvivesARestoreWhileTmpfsIsUnusable` is an expected failure.
