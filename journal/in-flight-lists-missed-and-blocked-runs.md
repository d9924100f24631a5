# In-flight lists missed a row, and blocked correct runs

**Found by** an independent test of payments.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A CSV row timed out, and its pacs.008 paid it again. | A list omitted ordinary IDs, although any can be a payment's reference. | Every transfer is listed. A row under a `UETR` also takes a lease. | `TestMessageWaitsForARowUnderItsTxID` |
| After a crash, the same file of 330,000 rows timed out. | It compared each row with its own list, within the timeout. | Own transfers are skipped, and the first scan suspends the timeout. | `TestRerunBuildsNoSearchForTheListOfItsOwnFile`, `TestFirstScanOfTheListsSuspendsTheTimeout` |
| Eight runs waited for each other until they timed out. | A waiting run published its list again for each poll. | The list stays withdrawn until the run sees no earlier one. | `TestWaitingRunKeepsItsListWithdrawn` |
| A run waited for a payment that nobody had sent. | A refused second pass left its list. | Each pass removes it once all that it has sent is final. | `TestRefusedSecondPassBlocksNoOtherRun` |

**Cost.** Every run writes a list. 20,000 rows with ordinary IDs took 0.6 to 0.9 s against 1.0 s, in three alternating runs, which is within the noise of 300 ms slots.
