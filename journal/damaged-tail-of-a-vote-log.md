# Damage at the end of a log of votes let an offender keep its deposit

**Found by** a tester, on real processes. Each branch of a fork held one half of a double vote. With one bit flipped in the last record of `votes.log` and of `pending.log`,
`genesis export` exited with 0, and the offender was a validator of the successor. It also said nothing about 5 kB of random bytes at the end of `votes.log`.

**Cause.** The check ignored whatever followed the last intact record, which is where a halted node has the votes of the fork. And since [a start discards a torn tail](torn-vote-log-counted-as-damage.md), it overwrote any 8 KiB there.

**Fix.** The check and the start share one rule. A tail is torn only if it is the start of one record with the file's marker, and then zeros from a sector on, or only zeros. Anything else is reported and kept.
A start fills the torn part with zeros, since its rest after a shorter record would count as damage.

**Cost.** A power loss that leaves a hole and then a part of a record now needs `--lost-votes`. In 16 rounds of power cuts and full disks under seven nodes, no backup reported lost votes.

**Remains.** A synced tail that is truncated, or whose last sectors read as zeros, looks like an interrupted write. A fix needs a durable record of the synced length (`TestTruncationOfSyncedVotesIsReported`).

**Tests.** `TestOnlyAnInterruptedWriteIsNotReported`, which replaces a test that accepted a damaged last record, its counterpart after a restart, and `TestShortRecordLeavesNoRestOfATornOne`.
