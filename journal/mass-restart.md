# Restarting hundreds of validators at once

## Problem

After power loss on all 640 validators (40 four-core machines, 4,000 transfers/s), finality returned about 24 s after the
processes were launched, and a few validators stayed in recovery for up to 69 s. No run lost a receipt or
produced a conflicting vote. With a quarter core each, 3 s of CPU per validator is 12 s.

## Findings

The first guess was a slow or stuck dialer. The logs showed that the late validators all ran on the same two or three
machines, and that one of them entered no view for 54 s.

1. **Quadratic work while behind.** Each of 640 query replies holds up to four proofs that wait for blocks. Every
   finished verification revisited all waiting proofs, and each proof's retry made block sync scan all peers. Both
   now run once per batch of events (80b4961). A first version delayed sync by 31 ms instead, and failed the
   test that a false claim must not slow a follower (fixed in e26c802).
2. **A backlog-sized first block.** It timed out while validators were still connecting, and had to be proposed again. The
   first block after three slots without finality is now limited to one segment.
3. **Pruned imports.** A view change dropped an imported block that waited for its finalizing descendant, and sync blamed
   the peer (9d100f3).
4. **The history index** took 25% of the CPU in the first 16 s, against 23% for TLS handshakes and 6% for restoring the
   ledger. Its background part now waits for recovery (69db60b).

After 1 to 3, a restart of all 640 without load had the last validator active after 26 s. The gains were not measured one
by one. [docs/performance.md](../docs/performance.md) has the figures under load.

## Handshakes starve the validators that stayed up

With all 640 on one 32-core machine, a reboot of 200 small validators stopped finality, although the others were a quorum. Their 108,000 connections
saturate the machine for about 14 s. Handshakes were a quarter of a system-wide profile, and the rest had no single peak.

| Change | Longest gap in slots |
| --- | --- |
| 7627866 | 11.13, 7.75, 7.55 |
| Dials are spaced by a hello's delay beyond the kernel's round trip, and dead addresses get 5 probes a second, not 20 (0f0f3cc); alternating with the row above | 6.16, 5.13, 5.03 |
| Spacing starts at its maximum when peers return; on another machine | 3.84, and 5.56 in the whole scenario |

Spacing applies only while most of the connected stake is active, since without a quorum it can only prolong the outage. `scenarios/640/power-cut.toml`
still fails on one machine, and passes its limit of 4 slots on 40.

`scenarios/640/mass-restore.toml` once needed 4.93 slots from quorum to finality. The same code later needed 2.45, and three later versions 2.99, 2.50
and 2.65. So no change explains the difference; a busy machine is the unconfirmed guess.
