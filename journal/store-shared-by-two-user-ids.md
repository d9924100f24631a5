# Hosts with different user IDs could not share a directory store

**Found by** a tester, on real processes. The hosts of a pair shared a group-writable directory. The standby got `permission denied` and stayed on tmpfs, also after its takeover.

**Cause.** Every entry had mode 0600. Both hosts write the entry with the store's ID, and a confirmation deletes the other host's entries.
6412435f failed in this set-up too, on the entry of the backup's incarnation.

**Fix.** A new entry is open to the users that can replace it anyway: those that may write to a directory without the sticky bit.

**Cost.** One `stat` call per new entry.

**Test.** `TestEntriesAreOpenToTheUsersThatCanReplaceThem`.
