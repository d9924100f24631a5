# Scheduled reads held back receipts

A tester found this regression of [the admission schedule](admission-schedule.md) before its release, with one HTTP/2 connection of Node.js through a delaying proxy.

| Beside waiting submissions | Round trip | 6412435f | With the schedule | Now |
| --- | --- | --- | --- | --- |
| The slowest receipt at 400 payments/s | 10 ms | 2.7 s | 13.8 s | 3.0 s |
| Balances read in sequence, median | 20 ms | 33 ms | 100 ms | 33 ms |
| Submissions without a wait in sequence, median | 20 ms | 34 ms | 99 ms | 33 ms |
| The download of a block | 20 ms | 1.7 MB/s | 0.45 MB/s | 1.8 MB/s |

Each figure is from one run on shared cores.

## Cause

A response ended only one wait of the reader. Any input within the next round trip, such as a new submission, started another wait. The client's window update or next request then lay unread for up to 100 ms.
Node.js has a window of 64 KiB, so the connection carried about 280 receipts per second. On loopback, the update usually arrives first, which hid the fault.

## Fix

A connection ignores the schedule while flow control holds back a response, and for 500 ms after a request that is no waiting submission.
Status requests do not count, because between sites the Go client sends four per second. So a client that mixes other requests with its submissions costs the node as much CPU time as in 6412435f.
With the default load of `marrow-lab bench`, a transfer cost 6.45 and 6.53 µs, against 6.29 and 6.38 before, on shared cores.

`TestWindowUpdatesDoNotWaitForTheAdmissionSchedule` and `TestOtherRequestsSuspendTheAdmissionSchedule` fail without the fix.
