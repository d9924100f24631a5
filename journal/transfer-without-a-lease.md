# `pay` and `genesis repay` repeated a payment that `transfer` had in flight

**Found by** a documented limit of [leases](first-payment-without-a-lease.md).

**How it showed.** A proxy delayed `transfer --id 71234` by 9 s. Meanwhile `pay` settled the row `0071234`, and both exited with 0. Now `pay` waits, and refuses the row. A `TxId` and a repayment behaved alike.

**Cause.** A transfer with an ordinary ID had no lease. The first attempt was reverted, because all writers competed for 32 to 64 IDs per slot, and each read every lease of its window.

**Fix.** `transfer`, `return` and `tx sign --id` write a lease, and wait for no other. The lease IDs form a [tree](../docs/formats.md#leases). A writer looks up one random path, and avoids an ID that its node has pending.
So its cost is logarithmic in the member's leases, and writers rarely collide. A random ID is no reference of any file, so it has a lease only on a successor network, or with a tag as its memo.
A reader now hashes its rows once for all filters, and downloads each block once.

**Still open.** A transfer whose lease follows that of the other run is the later of the two, and it checks no other ID. It pays, as it does after that run has ended.
For a repayment no check can help: a second rent and a manual repetition of the first are the same command. For a `TxId`, each transfer would have to read the member's entries of 27 days, and a node that prunes
would refuse them all. A check of only the overlapping runs was not built, because the repeat of a refused command would then pay.

**Cost.** One slot and two rejected transfers per command, and 23 KB in the output of `tx sign --id`. These are single runs with 4 validators, 2 s slots and crowded cores. No command failed, also of 8,000 with 600 in parallel.

| Task | Before | After |
| --- | --- | --- |
| One transfer, in a sequence | 2 s | 4 s |
| 200 transfers at once | 2.5 s | 7.5 s |
| 2,000 transfers, 200 in parallel | 83 per second | 45 per second; the first attempt had 8 |
| `pay` of one numeric row, after 0, 2,200 and 10,000 transfers of its member | 6.1 s after none | 5.3 s, 5.9 s and 8.0 s |
| The same while 600 parallel transfers overload the nodes | Not measured | 26 s |

**Tests.** Those of `lease_transfer_test.go`. `TestLaterTransferUnderTheTxIDOfAMessagePaysNothingAgain` and `TestLaterTransferDuringARepaymentPaysNothingAgain` are the expected failures.
