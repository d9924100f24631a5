# One client's connections evicted another's

**Found by** a reviewer of version 5, and kept as an expected failure: 200 small connections made the node close an earlier upload of 1 MB.

**Cause.** At the limit of 640 MiB the node closed all idle and new connections, and then the largest, whoever had filled the memory.

**Fix.** It closes connections of the IP address with the most memory: idle ones, and then the oldest that holds as much as all later ones. Connections without the token still go first,
except for the newest 20 MiB, because a member's new connection has not shown it yet.

**Measured.** A two-core validator had 512 slow streams of 32 KiB details, 700 slow readers of seven routes, 15,000 to 17,600 unfinished uploads, and a flood of payments with 32 KiB details.
Its peak RSS was 1,753, 1,623 and 1,681 MiB in three runs, and that of its peers 289 to 402 MiB. The longest gap in finality was 3.4 s.
A member that shared an address with the readers had 39 and 79 closed connections for 100 payments. With an address of its own it had none. Its p99 was still 9.1 s, on crowded cores.

**What remains.** Clients behind one proxy are one client. A first attempt still closed all idle connections first, which hit the other member's pool.

**Tests.** `TestSmallConnectionsDoNotEvictAnotherClientsUpload`, `TestEvictionsSpareSmallerAddressesAndEarlierConnections`.
