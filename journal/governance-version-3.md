# Proposals, parameters and approvals in version 3

| Problem | Rejected | Chosen |
| --- | --- | --- |
| An offline approval signed only a number, which another proposal could take. | Signing a hash: a holder cannot read it. New operation kinds: every reader of receipts would need both. | The content follows the number as optional trailing bytes, which version 3 requires. The command line derives it from the fields that `proposal show` prints, so no second copy can differ from what was read. |
| A stolen owner key canceled its replacement. | Counting the earlier approvals: with 90% approved, an honest objection would have no effect. Five sixths: a member with a sixth could never be recovered. | A new vote of three quarters, or of all other stake, and twice the delay. |
| The thief had three more ways: change the owner key, put a limit on the proposed key so that enactment fails, and withdraw a proposal that the member had created. | | The change counts as an objection, enactment removes the limit, and that withdrawal is rejected. |
| Parameters locked a deposit for 272 years, emptied the treasury, or prevented proposals. | A bound on each step: proposals can follow each other in one block. A cap on the reward when it accrues: the listed reward would be false. | Absolute bounds that include the values of genesis. The first version 3 block, and a successor, move older values into them. |
| Adding a key again reset its daily limit. | Keeping all records: the owner could grow the part of the state that every block hashes. Refusing removals at a bound: a revocation must succeed. | Records stay until they expire. Above 32 of them, additions are rejected. |
| Two approved files could repeat any ID but the first. | All IDs in the registry section: every edit would hash up to 1 MB per member. Extending the ID window to 7 days: 2.4 billion IDs. A sequence number: not offline. | Two generations of sorted 8-byte prefixes per member, each a section that is hashed when it changes. Dropping one refuses all deadlines that were usable together with it. |
| A single owner key could sign for only 5 minutes. | Changing to a 1-of-1 threshold key: that needs a signature within 5 minutes too. | The same approvals, with the key as its own holder. |

Approvals that version 2 recorded keep counting after the upgrade: they were valid, and dropping them would make 300 firms sign again. Version 2 recorded only
the first ID of a file, so a file that overlaps one paid before the upgrade still relies on the nodes' ID check.
