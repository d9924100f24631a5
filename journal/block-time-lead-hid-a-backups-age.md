# A lead of block time hid the age of a backup

**Found by** an independent test of the core, in [the check for backups](restored-founders-without-a-dial.md).

**Symptom.** While block time was 4 hours ahead, a founder on an image that was an hour old needed no confirmation, and finalized a conflicting block.

**Cause.** The age was the clock minus block time.

**Fix.** `data/block-time-lead` stores the lead at the tip's finalization, to within 10 s, and recovery adds it to the age while block time is still over 30 s ahead. Only an `active` process lowers it, since any other may be syncing from a backup.
The age never decreases by this, so no query ends earlier.

**Cost.** One small write for each 10 s by which the lead changes, and none without a lead.

**What failed.** Adding the lead in every case. In random seed 1051, a clock that was 4 hours slow was corrected during a short power cut, and finality stopped.
`TestSlowClockThatARebootCorrectsNeedsNoConfirmation` has that run.

**Remainder.** If the clock was itself ahead at the backup, its correction still shortens the age. And an image passes during the 10 minutes after the clock has reached its block time.
Both runs equal a short outage with a correction at the reboot.

**Tests.** `TestLeadOfBlockTimeDoesNotHideTheAgeOfADiskImage`. `TestClockCorrectionDoesNotHideTheAgeOfADiskImage` is an expected failure.
