# One resolver, and catch-up in pieces

## Problem

Replay, snapshots, backfill, candidate blocks, fork investigations and ID lookups each chose peers, retried and limited serving by themselves. None knew how much
of the link the others used. Replay fetched whole blocks of over 3 MB from one peer. Between sites one connection carries about 250 KB/s at 0.5% loss, so such a response
was overdue long before it arrived, and was requested again. A snapshot download that fell behind its deadline started again from nothing.

In the simulator (24 validators, 40 Mbit/s, 12,000 transfers/s), a site that was cut off for 30 s had not caught up after 50 s, and p99 rose from 3.2 to 6.3 s.

## Decision

- One window of requested bytes, with three classes, and one adaptive rate for responses.
- Every large object moves in units of 48 to 64 KiB, each of which can be verified by itself. So a false unit has one responsible sender, and a second request costs little.
  A block's outline has its batch hashes, which the header already commits to. A snapshot's stored chunks have 1 MiB, which fills a 40 Mbit/s link for 200 ms, so a server
  hashes smaller parts when it first offers the snapshot. The stored format does not change.
- Outlines have no batch sizes. The header does not commit to them, and false sizes would cause requests that no correct peer answers. Pieces are sized from the header's item count.
- Batches are fetched only after the finality proof is verified. Otherwise a false outline would make every correct peer refuse, and lose its rank.

## Steps, with the kernel's TCP

Three sites, an 80 ms round trip, 0.5% loss, 40 Mbit/s, 12,000 transfers/s. One site is cut off for 30 s. Each row is one run, and adds to the row above.

| Change | Validators | All caught up after | Pieces from other sites | Observation |
| --- | --- | --- | --- | --- |
| Outlines, compressed pieces, one owner per piece at the site | 24 | Over 60 s | Not recorded | Live batches were not yet compressed, and p99 was 40 s. One node's replay stalled for 4 s. It then spent 39 s on a snapshot. |
| The new batch path, which compresses live batches | 15 | 18 s | 80% | The window grew to its maximum of 8 MiB. |
| The four fixes below | 24 | 19 s | 15% | p99 was 2.57, 2.45 and 2.57 s before, during and after. |

The fixes were not measured separately.

1. **The window fed itself.** A response counted as timely if it met a latency that grew with the bytes pending at its source. A larger window therefore made every response timely.
   Now only the delay before a second request depends on the pending bytes.
2. **Probes cannot tell the directions apart.** A node that catches up fills its inbound link, took that for a full uplink, and served its site at the minimum rate. Now it may pass on as much as it fetches.
   Concurrent refusals also counted separately, so an owner that was one block late was avoided for a whole slot.
3. **Live batches were paid for twice.** A lagging node receives them, its pool has no capacity, and replay fetches them again. It now keeps up to 128 MiB unverified, by hash.
4. **A stall chose a snapshot for good.** A snapshot that is larger than the missing blocks no longer slows replay, and is dropped when replay resumes.

Two more runs with other seeds caught up after 15 and 16 s. The highest p99 was 2.74 s before, 2.49 s during and 2.62 s after the fault.

## A node that returns after five minutes

Nine validators, on the same links and under the same load, which takes 8.5 Mbit/s. Replay alone would need `300 * 8.5 / (32 - 8.5)`, or 108 s. The snapshot of 58 MB and the 32 blocks
after it need 42 s at that rate.

| Change | `active` after | Observation |
| --- | --- | --- |
| The steps above | 46 s | The node had probed no peer, so it took all for remote ones. Slow connections had queues of 7 s. |
| It probes unmeasured peers first, looks for more snapshot sources, and stops growing the window when all sources have a backlog | 47 s | 96% of the snapshot came from the own site. The link is the limit in both runs, so the time did not improve. The others' p99 was 3.17 s before and 3.22 s during the catch-up. |

`marrow-lab run scenarios/wan/long-outage.toml` has 15 validators. At 9558f41, three runs side by side on eight cores each caught up after 37.4, 37.5 and 37.4 s, with a p99 of 2.43 to 2.45 s in both windows, and passed
every check. A simulator sweep at idle priority shared the machine. Each node fetched one snapshot, in 18 s, and replayed for 18 s. Three earlier runs at about 0ea56ad took 40.2, 41.4 and 42.3 s; their files
were lost, and they may have had 21 validators.

So 42 s was no lower bound: it assumed 32 Mbit/s and 32 blocks. TCP's payload on this link is at most 38 Mbit/s. The snapshot of about 59 MB, the 27 blocks after it and the continuing load then need
`(472 + 459) / (38 - 8.5)`, or 32 s. The three runs together took about 50 GB of disk.

## Not built

- An owner that holds a request until it has the piece. Held requests occupy the requester's window, so two owners can wait for each other. Owners instead fetch their own pieces in a more urgent class.
- A window that halves on a late response. One slow or faulty source would keep it closed. Equal steps up and down follow the median response.
- A class that the requester states. A faulty peer would always state the most urgent one, so the message kind fixes the class in which it is served.
- Owners for snapshot parts. A site that returns after minutes fetches one snapshot per node from other sites.
