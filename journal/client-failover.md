# When a client leaves a node

## Problem

A cut-off node answers `/healthz` and accepts transfers. The client waited three slots for it, and then needed another slot elsewhere: over 8 s, against
a target of 6. The lab hid this behind its own policy of random retries, which took over 20 s.

## Options

| Option | Result |
| --- | --- |
| Wait 1.5 slots, not 3 | Not built. In a stall of the whole network every client would send everything twice, which is how a backlog outlasts its cause. |
| Believe another node's higher `finalized.height` | Not built. A faulty node would attract the client again after each failover. |
| Leave when the node's block is half a slot overdue and another node proves a later one (f8d3aaf) | p99 for the cut-off site's clients, one run each: 2.85 s with 40 validators, 2.94 s with 160, 4.06 s with 640 |

The client returns to its first node once that is ready. Without this, each fault would move a site's clients to other firms' nodes for good.

## What went wrong

- Under HTTP/2, Go reports a cancelled request as `context canceled`, without its cause. The client then went to the next node in its list, not to the one
  that was ahead. The tests used HTTP/1.1, and only the records of a real run showed it (e34f34e).
- At 90,000 transfers/s on 160 validators, busy nodes finalized late enough to look cut off, and 0.7% of the transfers were sent twice. At 130,000/s, 90% were
  retried, for this and other reasons, and goodput fell to 78,000/s. A node that already knows of the next block is now left only for a lead of two (c6d838d).
- During a stall, each client asked eight other nodes twice a second. With the lab's 640 clients, each with its own connections, that was about 10,000
  requests a second, and `scenarios/640/power-cut.toml` ran out of file descriptors. A probe now asks three nodes, and one a second once the stall has lasted a
  slot. The lab's clients share one transport.
