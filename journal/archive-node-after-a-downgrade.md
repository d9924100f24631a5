# An archive node that went back to 6412435f never attested again

**Found by** a tester, on real processes. Three of five archive nodes were upgraded, and returned to 6412435f while the chain still had version 5. They started and voted,
and their status had no warning. Their attestations stayed at the height of the downgrade, so no node pruned. Only the log named the cause.

**Cause.** `history/read-back` had got format version 2, the only format that changed. 6412435f reads that file after its start, so it did not refuse the home.

**Fix.** The file has version 1 again. Its first record has the earlier layout, and a second one has all fields. 6412435f drops the second when it rewrites the file,
which gives the state of a first upgrade.

| Alternative | Why not |
| --- | --- |
| Tell operators to restore a backup | That starts a new incarnation, and the old release would still run without attesting if they forget. |
| A longer first record | 6412435f would draw a new store ID, and read all history again. |
| A second file | The two could disagree after a crash. |

**Cost.** About 150 more bytes in a file that is written once per group.

**Test.** `TestReadBackStateIsReadableAsVersion1AndKeepsAllFields`.
