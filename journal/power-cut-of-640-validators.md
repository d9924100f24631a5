# The power cut of 640 validators misses its deadline

**Found by** `scenarios/640/power-cut.toml`, on 32 cores of which the host withheld 10 to 45% of the time. No run broke a safety check.

| Commit | Allowance for dialing, s | Gaps over 4 slots with a quorum | Transfers without a receipt, of 120,000 |
| --- | --- | --- | --- |
| e26fa9a | 20 | Up to 4.97 | 3,323 |
| 7492963 | 8 | 8.29, 16.22, 4.96 | 16,852 |
| 7492963 | 8 | 4.99, 5.91, 8.75 | 2,658 |
| 53582a6 | 8 | 6.05, 9.86, 4.43, 7.68 | 3,432 |
| 53582a6, on another host, which withheld at most 13% | 8 | None; the longest was 3.75 | 0 |
| 1bb4666, on that host | 8 | 4.13 | 0 |

**Cause.** Process starts and handshakes saturate the machine. Commit 4a3db55 removed two storms, of relay searches and of dials, which lowered the message counts of 320 validators to those of 3c61a0d.

**Open.** The full run after that fix was no better than the one before it, and was not traced. The same code passed on a host with more CPU time, with little margin, and later code failed there narrowly.
`scenarios/640/failover-pairs.toml` failed there too, with 4.59 slots and a takeover of 10.2 s. That was not traced, and no earlier commit of version 4 was run for comparison.
`TestRebootedNetworkFinalizesInTimeOnSlowCores` is the expected failure.
