# A replaced owner key kept the thief's decryption key

**Found by** the review of [decryption keys](decryption-keys.md). A thief who had set the decryption key kept reading new payments after the members had replaced the owner key, until the firm noticed.

**Fix.** In version 6, a proposal that replaces the owner key removes the decryption key. The ledger cannot tell a theft from a loss, so it does that for both.
A change by the owner keeps it: that owner is online, and a routine change must not cut off its gateway.

**Cost.** After such a proposal, the firm sets its decryption key again. Until then, only the new owner key reads new details.

**Test.** `TestReplacementOfAnOwnerKeyRemovesTheDecryptionKeyAndCannotBeBlockedByIt` shows both versions, and has a mutant.
