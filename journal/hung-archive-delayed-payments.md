# A hung archive delayed new payments by 10 s

- **Found by:** an independent test of storage.
- **Cause:** submissions are checked in groups. One repeated, archived ID made its whole group wait for the archive's timeout, and under overload a whole worker.
- **Fix:** a lookup on the local disk first separates the submissions with such an ID.
- **Cost:** a second local lookup per ID, on nodes that have an archive and lack some bodies. It was not timed.
- **Tests:** `TestHungArchiveDelaysOnlyTheSubmissionThatNeedsIt`, `TestOnlyArchivedIDsMatchWithoutARequest`.
