# The second record check of version 5

The [first port](record-check-of-version-5.md) of the independent checker was never committed, and skipped forks, lying nodes, object stores and more. This one is
[`internal/testing/recordcheck`](../internal/testing/recordcheck/README.md), with 28 kinds of faults. Its author wrote none of the product.
It found 32 second uses within 25 s in a build that ignores remembered secondary IDs, and its unit test seeds five wrong answers.

## Runs

Nine processes ran with slots of 500 ms, or 400 ms in an upgrade. Unless noted, they shared 16 cores at a load of 100 to 340, and a busy disk. "Old" counts the repeats of IDs that execution had forgotten.

| Commit | Run | Seconds | Faults | Settled | Old | Result |
| --- | --- | --- | --- | --- | --- | --- |
| dd5dcd45 | All faults | 540 | 51 | 88,308 | 3,346 | No violation |
| dd5dcd45 | Five archives in SeaweedFS | 600 | 33 | 93,982 | 3,423 | Find 1 |
| dd5dcd45 | Peers' data, changed settings, 16 archive lists | 660 | 94 | 126,048 | 7,016 | Find 3 |
| dd5dcd45 | Two of five archive nodes attest every ID, and corrupt every reply | 600 | 94 | 177,264 | 6,068 | No violation |
| f566eb39 | All faults | 600 | 107 | 202,731 | 6,139 | Finds 2 and 3; a gap of 5.8 s, beside a disk wait of 5.1 s |
| e56fd939 | A sparse mesh of degree 3 | 540 | 84 | 126,033 | 4,629 | Find 2 |
| 51a8c97e | SeaweedFS | 600 | 78 | 178,164 | 5,125 | Finds 2 and 4 |
| 51a8c97e | An upgrade from 5a69bec9, with pruning | 900 | 145 | 263,950 | 17,062 | Find 3 |
| 32f9e211 | All faults, large transactions | 780 | 107 | 1,354,281 | 11,863 | No violation |
| 589fb3ea | Degree 3, six persistent stores | 720 | 103 | 449,050 | 8,440 | No violation |
| 589fb3ea | An upgrade from 5a69bec9, pruned through height 2,047 | 960 | 140 | 499,131 | 17,733 | No wrong answer; **one gap of 3.7 s, against 3.2 s** |
| 9aee545e | All faults, on six exclusive cores | 480 | 88 | 409,577 | 3,399 | No violation; the longest gap was 0.9 s |

That gap followed the restart of three archive nodes. They took 3 s to connect, and three nodes then reported disk waits of 1.7 to 3.4 s. So the machine is the likely cause, but the run did not pass, and was not repeated.

Three further runs were abandoned for an error of the driver. Second hosts with half of the stake took over, and it stopped them all at once, which is a required wait. It now stops them in turn.
The model also had to learn that `duplicate_payment` precedes `member_suspended`, which the manual does not say.

## Finds

| | Find | State |
| --- | --- | --- |
| 1 | Once the archive nodes had pruned to an object store, an erased node never got its member's IDs. A page took up to 4,096 serial reads against a timeout of 10 s, and its retries delayed all other queries. | Fixed in 683ccbe7. With 50 ms per read, the copy takes 53 s. |
| 2 | A response's multiproof covered the items of a refused transaction, so that of another outcome in the same block could not verify. | Fixed in e4a1227b |
| 3 | An archive node without its former archive answered the final `pruned`, although the others had the block. | Fixed for lookups, and in 8fd6d9a4 for submissions |
| 4 | A lookup named a height below that of its receipt. | Fixed in b1aa9d9d |
| 5 | A pacs.008 with the same `TxId` and `EndToEndId`, a new `UETR`, and the creditor's account omitted or in another form is paid again. 5a69bec9 refused it. | **By design**; d1a3a30c documents it |
| 6 | `pay` paid workbook rows of 0.75 pt, with text of 1 pt or nearly its background's color, or under a comment. | Fixed in 2009496d |
| 7 | Two copies of an unused devnet home both stayed registered. | Fixed in 70989770 |
| 8 | The fork procedure stopped all nodes, and then could not export pruned homes. | The procedure is corrected |

Finds 1 and 3 needed a configuration that the project's tests had, but with a slow store or a change of it. Finds 2 and 4 needed a request to a node that had just lost its disk.

## The reproduction scripts

On dd5dcd45, 83 of 113 exited with 0. One of those had passed without its nginx, and passes with it.

| Count | Cause of the other exit codes | State |
| --- | --- | --- |
| 21 | A set-up that version 5 changes: the transaction format, a confirmation, a majority of archive nodes, or a removed flag | Ported; exit with 0. One now [expects a required wait](fencing-reproductions.md). |
| 1 | The same, for a store that ignores `Range`. Its slots are too long for an attestation. | `TestRangeIsReadFromAStoreThatIgnoresIt` replaces it |
| 4 | Payments that get [another answer](ledger-decides-repeats.md) on purpose | Three have replacements; a CSV row and its pacs.008 are both paid |
| 2 | Bugs: dropped connections behind sidecars, and find 7 | Fixed |
| 2 | The deadline of 16 s after an erasure of 40%, and after a restore of 90% | 19.3 and 21.5 s on crowded cores, which decides nothing |

On 32f9e211, 106 of 111 ported and new scripts exited with 0, the new one on forks after a correction of its client state. The others are those four payments and find 5. That set omits the two deadlines and the four slowest scripts.
Of those, one fills real file systems: one node's data, an archive, a digest store, and then all disks. Every node recovered.
No misread came from 196 variants of a CSV file, a workbook, a pain.001, a pacs.008 and a directory.

## Replaced tests that are less strict

The review compared the names of 271 deleted tests with their successors, and read those of the pacemaker, the merge policy, the scenarios and changed exports. It did not read every deleted test.

| Test | Difference |
| --- | --- |
| `TestNewExportWithAnotherFormOfAnAccountPaysNothingAgain` | Its successor changes only case and spaces: find 5. |
| Mutants of version 4's recovery | Seven were deleted although their lines remain, and three of those survived the recovery tests. One has its test back, and one is equivalent. "All hosts of a key submit the same activation" has no test. One of the other four no longer compiles. |
| The merge policy's simulation | It covers 0.02 years at 10,000/s, from 0.1 at 12,000/s, and allows 600 files of IDs instead of 90 runs. It adds the limit of two reads. |
| `TestOptionalViewChangesBetweenTwoBlocksAreLimited` | After the budget, no view ended early. Now three of four may. |
| `TestUnstatedHeightDoesNotDelayARebootedNetwork` | It passes with persistent stores. Its case with tmpfs has no test. |
| `expect_download` in two long scenarios | They get the promised 8 slots instead of 4, and `erased-stake.toml` misses those too. |

## Not checked

Real power loss, separate machines, more than 12 validators, wide-area links, wrong clocks, PostgreSQL, and the cost with age. Forks ran only in scripts, without load.
The lying archive nodes had honest ingress nodes, so no transaction with a used ID reached them.
