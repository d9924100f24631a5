# A statement with a deposit in a large block failed on a slow link

**Found by** an independent test of the clients.

**How it showed.** At 2 Mbit/s, a statement of 10 entries retried a block of 15.7 MB until it exited with 3.

**Cause.** A response had one deadline of 30 s, whatever its progress. The download did not restart the command's timeout either.

**Fix.** Each 64 KiB has its own deadline, and restarts the timeout during the first attempt on a node. A download can now last long, and balance proofs share its two permits.
It therefore returns its permit once it is encoded, while all unread responses fit in 128 MiB.

**Cost.** The statement still downloads the block: 63 s at that rate. Readers that keep over 128 MiB unread, and read 64 KiB/s each, can still hold the permits.

**Tests.** `TestProgressOfADownloadRestartsItsTimeouts`, `TestSlowDownloadsDoNotBlockBalanceProofs`.
