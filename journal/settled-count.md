# Wrong figures in blocks and in the explorer

**Found by** a tester of version 5: `settled-count-miscounts`, and three finds without a script.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 500 rejected holds counted as settled, and 301 released payments as one. | `settled_count` counted the items with that outcome. | It is the number of entries, less penalties, deposits, payouts and rewards. The index has those, so old blocks need no conversion. | `checkSummary` and the later outcomes in package `history` |
| The explorer said that a settled transfer may be pending. | The search had named the payee, and an ID belongs to the payer. | The page says so. | `states.test.js` |
| It omitted a proposed value of 0. | The JSON of an operation omits zeros. | The page restores it. | `states.test.js` |
| `archive nodes` printed `\n`. | `PrintLine` escapes control characters. | An empty line of its own | `TestNextArchiveNodesFollowAnEmptyLine` |

**Cost.** A block's counts no longer add up to its items. The first fix also changed [the archive nodes' replies](summaries-of-two-releases.md).
