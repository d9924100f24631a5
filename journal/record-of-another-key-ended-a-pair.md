# The record of another key ended a pair

**Found by** a tester, on real processes. It is the fork of [pair-ended-during-a-wait.md](pair-ended-during-a-wait.md), with `data/partner` overwritten by the file of another validator instead of deleted.

**Cause.** Any readable file replaced what the watermarks said, and the record of another key makes no pair.

**Fix.** Such a file counts as a deleted one.

**Cost.** A node that starts from the whole `data` of another validator's unlisted pair counts as half a pair until it has been `active` for two blocks.

**Test.** `TestRecordOfAnotherKeyEndsNoPairDuringAWait`, which has a mutant. The tester's script no longer forks the ledger.
