# Tests failed on a busy machine

**Found by** CI, in which `TestShutdownAnswersTheSentPayments` failed once under the race detector, and then by a search.
Repeated runs of the packages at a load average of 100 to 370 found only the last row. Pausing each test program with `SIGSTOP`,
for 0.6 to 2.2 s at intervals of 0.1 to 0.5 s, found the rest within minutes.

| Test | Assumption | Fix |
| --- | --- | --- |
| `TestShutdownAnswersTheSentPayments` | A payment is final within the 8 s of a shutdown. A gateway that is not ready is shutting down. | It sets `Config.DrainTimeout`, and waits for the shutdown itself. |
| Each test with one attempt against an `apitest` node, such as `TestResolveRepeatsAndUsesTheNextID` | No submission waits a second in the admission queue. | These nodes set `Config.MaxQueueDelay` to a minute. |
| `TestOpenPaymentsOutlastPruningARestartAndAnErasedDisk`, `TestNodeDialsASyncedRegistrationWithoutAViewChange` | One attempt, of 2 s, reaches finality. | Their clients retry. |
| `TestWatchShowsAHoldOnlyAsANotice` and five others of the commands | A command prints everything before a timeout of 1 to 3 s. | `runUntilTimeout` repeats it with a longer timeout while output is missing. Surplus output still fails. |
| `TestHoldsEndOnce` | A hold of 2 s reaches a block before its deadline. | It lasts 12 s. |
| `TestBackupsOfAPruningNodeUnderLoad` | Once the pruned height rises, a file of headers exists, which the test later damages. The file follows a sync, and a delay of 700 ms there failed each run. | It waits for the second rise, and passes with that delay. On a busy machine, 3 of 120 runs failed before, and 0 of 174 after. |

`TestNegativeAnswerOfARouteNeedsACurrentBlock` uses 14 s of CPU time under the race detector, in the process of the other tests' validators. It now runs before them.

**Left as they are.** Two fault tests of `p2p` limit the replacement of a connection to 8 s, and take about 3 s. One failed with pauses of 2.2 s.
Three tests of the gateway failed when the program ran for a twelfth of the time, and had no block for 32 s.
With syncs that take 8 ms, and one in 24 of them 400 ms, only `TestPausingThirdOfTheStakeIsDiagnosed` failed: the node rightly reports the disk too.
No test of payments, the gateway, the client or `internal/cli` failed with the clock hours or weeks ahead.

**Cost.** The gateway's tests take about 12 s longer. The defaults of both settings are unchanged.
