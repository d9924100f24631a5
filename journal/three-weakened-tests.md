# Three tests checked less than at commit 3c61a0d

**Found by** a review of the changed tests. The restored checks pass, and found no bug.

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestVersion1NetworkContinuesUnderTheCurrentRules` | It required version 3 at once. Version 4 needs signals, so it waited for that with no bound in blocks. | The first new block must have version 3, and the 14th after all validators are active version 4. |
| `TestHalvesMeetDespiteAFloodAtEveryNode` | It blocked the copies of votes, which is harder for the vote checks, but no longer ran the original case. | It runs both. |
| The simulator | Its hosts keep all IDs, as each node with a vote key now does. Only observers still drop archived IDs, and no run did that. | `TestNodeThatDropsArchivedIDsAdmitsNoIDTwice` does, with the archive and after losing it. Random runs do not, because all their hosts have vote keys. |
