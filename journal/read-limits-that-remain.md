# Two limits of reads stay open

**Found by** the measurements in [route-budgets.md](route-budgets.md). Neither loses data or gives a wrong answer. The options below were compared by reading the code, and none was built.

**A worker's lease ends by wall time.** A read that computes for over 100 ms loses its worker unless the cores are saturated, so further reads start.

| Option | Why not |
| --- | --- |
| Renew while half of the cores run goroutines | Under a payment load, reads that wait for a silent archive would keep all workers. |
| Read the CPU time of the holder's thread | It needs a locked thread for each read and code for each system, and misses work in other goroutines. |
| Return the worker at each wait, and drop the lease | This is the right fix. The storage packages must first tell their callers when they wait for a disk or an archive. |

**One member's balance proof has 24 bytes for each account.** A refusal would leave such a member without verified balances and statements.
A fix needs proofs of ranges of accounts. A node proves only its latest state, so the client must also join ranges from different heights.

**Expected failures.** `TestReaderKeepsItsWorkerWhileItComputes`, `TestBalanceProofOfOneMemberIsBounded`.
