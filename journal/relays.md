# A quorum that is connected through a third site

## Problem

When two of three sites lost their link, p99 was 16 s on one machine and 44 s on 64. A validator could subscribe to one view's proposal and permits after it
had timed out, and a relay passed on 64 shares. Batches, segments and timeouts had no such path.

## What a relayed message proves

| Option | Verdict |
| --- | --- |
| Extend the subscriptions to each kind of message | Not built. Every component would need a second path. |
| Take the relay's word, and relay only signed or advisory kinds | Not built. Collectors verify only aggregates and blame a share's sender, so each relayed share would need a pairing check. Each handler would have to tell relay from origin. |
| Partial aggregates from each site's collector | Not built. It helps only shares, and the collector at the third site gets all of them directly anyway. |
| The origin signs an envelope with a sequence number | Chosen. It costs one Ed25519 signature and two checks, and no handler changes. |

The relay verifies too. Otherwise one origin could spend the destination's CPU through hundreds of correct relays. The destination hears four instances of a
key, because an origin can write any instance ID, and some queues are per instance.

## Finding the failure

`TestPeakLoad/bridge` with 24 validators, 300 transfers/s and a 16 s cut, six seeds:

| Design | p99 during the cut |
| --- | --- |
| A verdict for each validator only, at the same rate of searches | 5.56 to 10.06 s |
| A verdict for the site, from three witnesses | 2.30 to 2.73 s |
| Also send the last half slot's messages again | 2.29 to 2.47 s |

## What failed

- **Congestion passed for a cut.** The first version (a5aadc4) needed only a relayed answer that overtook three witnesses. A relay at the own site is as fast
  as they are, and witnesses wait behind batches. It started relaying to a site 1,758 times in 110 s among 640 validators on one full host, and envelopes took
  3 of its 32 cores. A verdict now needs overdue witnesses and almost no presence from the site, and a quick search needs a network without congestion.
- **Batches for one silent validator.** Its core was full, and relays sent it 83 MB more in a simulated run. Bulk data now stays on a single connection until
  that closes. Simulated runs at 12 Mbit/s and at 0.1 cores then relayed no batch.
- **Trees skipped silent children**, including those that relays reached. Repairs hid that at a low load, but at 12,000 transfers/s p99 was 16 s.
- **Doubting every remote connection** sent the third site a second copy of half a slot's batches. Only the silent site, and validators of no known site, are doubted.

## Results

Three sites, an 80 ms round trip, 0.5% loss and 100 Mbit/s. Each figure is p99 before, during and after the cut.

| Network | Transfers/s | p99 (s) |
| --- | --- | --- |
| 24 validators, the kernel's TCP, a 30 s cut, three runs | 12,000 | 2.45, 2.95, 2.42; 2.38, 2.89, 2.31; 2.44, 3.01, 2.36 |
| 200 validators, likewise, one run | 500 | 2.60, 2.99, 3.29 |
| 64 simulated validators, a 14 s cut | 12,000 | 2.20, 3.17, 2.50 |
| 640 simulated validators, a 10 s cut | 200 | 2.60 during the cut |
| 18 simulated validators, a 12 s cut, incompressible transfers, three seeds | 12,000 | 3.18, 3.80 and 5.99 during the cut |

The last row misses 4 s. Its few connections each carry about half of what TCP can at that loss, and dissemination slowed after each late block. The cause
was not isolated.
