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

## All validators killed at 12,000 transfers/s

Setting: one core per validator, 10 million accounts, three sites with an 80 ms round trip and 0.5% loss. Every process is killed and started a
second later. The target is a p99 of 7 s. The machines are VMs whose traffic passes a user-space tunnel, and their speeds differ up to twofold.

| Version | Validators | p99 per kill |
| --- | --- | --- |
| Before | 160 | 7.8 s |
| Before | 640 | 10.2 s |
| After | 160 | 5.8, 5.2, 5.4 s |
| After | 640 | 8.7, 6.7, 6.9 s |

The later runs are not fully comparable. Their windows were 16 to 22 s, and their chains had at most 36 blocks, so they lacked most of the
4 million recent IDs, which cost an estimated 0.35 s per start. The four changes were measured together on the cluster.

| Cause | Change |
| --- | --- |
| A node refused transactions until it was `active`. The first block was therefore empty, and used up the free slot. | It accepts them after the first query, which is all that an observer waits for. The first block now has about 60% of the backlog. |
| Clients slept for up to 1 s, after trying every node of their list without a pause. | The backoff is at most 0.2 s or a sixteenth of the outage, and follows every third failure. |
| Dial spacing was on for up to 1 s after a start. | It starts only once most connected stake is seen to be `active`. |
| A start built the genesis balances, and a buffer for each snapshot chunk. | Both removed: 1.64 to 1.45 s, single runs on a busy machine, with unrelated ledger changes in between. |

Wrong guesses:

- A quarter of the validators became `active` 2.5 s after the others, which looked like a query's resend timer or a dial backoff. It is rule 13: a
  process whose first query ends after the others' two quick timeouts must wait for one or two real blocks. It votes meanwhile, and now also serves clients.
- The empty first block looked like an old one that was proposed again. In the runs with debug logs it was always new.
- `GOGC=off` did not shorten a start (1.75 s). Touching new memory costs more than collecting.

What remains at 640, in seconds after the process starts: API open at 0.6 to 1.4; first view change 1.5 s later, spent on 639 handshakes and the
first query; half of the validators `active` another 1.3 to 1.6 s later; first block final at 4.7 to 5.9; second block 0.9 s later. The second
query outlasts the leader's quarter slot, so view `w+2` was lost each time, and twice `w+3` too, because its busy leader looked slow. A likely
cause, not confirmed: the first query ends with a bare quorum, so rule 13.3 repeats the second.

## A site returns while four validators share each core

640 validators on 160 cores, a million accounts, machines 65 to 90% busy. In the first run, a cut of 30% of the stake lost no slot. Its return did: 192 nodes
reconnect, and each fetches 15 blocks. User time barely rose at first, while kernel and tunnel time filled the machines. One run each, on different machines:

| Version | First gap in finality | p99 around the return | p99 afterwards |
| --- | --- | --- | --- |
| Before | 16 s | 37 s | 44 s |
| Sync window of 1 while responses take over a quarter slot; retried copies are no longer forwarded | 11 s | 12.5 s | 10.7 s |
| Window for two responses per slot; servers pace catch-up; a partition is not a state loss | 9 s | 15.1 s | 13.7 s |

The target of 6 s is missed, and the gain of the pacing alone is unknown. The second version was dropped because it fetched one block in 1.7 s,
barely the chain's rate, and would never catch up on a slower link. The load ended 38, 16 and 21 s after the return, which favors the later runs.

- Returning nodes dial the next leaders and the largest validators first, so these are their first sync sources. Leaders at the healthy sites were
  judged down or slow. Servers now spread catch-up by refusing it.
- In the second run, 287 warnings at the 448 healthy nodes took the end of the partition for a firewall's state loss, each with a heartbeat to every
  peer. The third had 26.
- Unsolved: blocks still take 2 to 4 s during the catch-up, and views time out just before their permit.

## False timeouts during the handshakes

With the timeouts' reasons in the logs, each stall of `power-cut` was three to five view changes in a row, of 1 to 3 s each, against leaders that were
alive. The saturated machine made every leader look slow or down, and skipping one, which is free on an idle network, cost as much as a block.

Dial spacing should have prevented the saturation. It subtracts its lowest sample as a proxy's latency, and both were capped at 16 ms, so a process that
starts on a busy host computed no interval at all. That was found by reading the code. The cap on samples is now 64 ms, and on the subtraction 40 ms. The
pacemaker also takes the duration of a view change as a measurement of the load, and replaces no leader for slowness while it is high.

| The first fault of `power-cut`: 200 of 640 reboot, on 32 cores; alternating runs | Longest gap in slots | p99 | Longest recovery in slots |
| --- | --- | --- | --- |
| a12b08e | 4.32, 4.20, 5.62 | 11.8, 8.7, 13.8 s | 8.7, 8.3, 9.6 |
| Both changes (3a4d7d0) | 3.24, 2.89, 2.87 | 6.9, 6.0, 6.7 s | 11.8, 10.9, 12.0 |

The restarted validators pay with three more slots of recovery. The two changes were not measured separately.

## The whole scenario on 24 cores

`scenarios/640/power-cut.toml` ran twice with `taskset -c 0-23`, beside other benchmarks. The longest gap with a quorum was 35.96 slots while the lab's clients
flooded the nodes with probes ([client-failover.md](client-failover.md)), and 15.47 slots on 2640ae2. Both runs passed their safety checks, and left a third of the
transfers without a receipt. c1218f3 had 5.9 slots on 32 cores. The two commits were not compared under equal conditions, so a regression is possible.

On 640 real validators, a restored node held its own clients' requests for up to 16 s. Its search for an ID at its peers took a slot, and admission repeated the whole
search after each new block, eight times. It now asks the peers once (cb1b196).
