# An inbox page of 66 payments took 750 MB

**Found by** a tester of version 5, in one run.

**Cause.** A page ended after 2 MiB of details. But each repeated text becomes an XML element, so 32 KiB of one-letter address lines make a message of 1.5 MB. Any payer can send those.
Recalls and returns quote their original's details, which that limit did not count.

**Fix.** A page also ends after 8 MiB of messages. Its first event is always delivered.

**Test.** `TestInboxPageIsBoundedByItsMessages`.
