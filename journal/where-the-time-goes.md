# Where the time goes at full size

## Method

Virtual machines on three sites 80 ms apart, with 0.5% loss, 1,500-byte packets and BBR. Traffic passes through user-space tunnels on the validators' own cores. The ledger has 10 million accounts, and IDs are UUIDs.
Eight load shards run on other machines, each with `--hot-ratio 0.2`. Phases come from the nodes' debug logs, requests from the load's records, and the machines' time from `/proc/stat`.
**Every figure is of one run.** Machines differ in speed by 2x, and their hosts withhold 0 to 55% of the CPU time ("steal"), so two runs compare badly.

This is not the whole target: that has 1,000 validators with two cores each, 100 million accounts and 30,000/s. Those 2,000 cores were not tried. One run has the rate, and the other the validators.

**The limit of the wait** is 2.14 s: 99% of a slot, and two round trips between sites for the proposal, its approvals and their certificate.
**The limit of CPU time** is 3.6 µs per transfer with IFMA: the [sum of a validator's parts](cores.md), without a network.

## The table

| | The rate: 160 validators with 2 cores and 250 Mbit/s, 100,000/s for ten minutes | The validators: 1,000 with a core each, 12,000/s, before any fault |
| --- | --- | --- |
| Commit; instructions | f0dc35d3; IFMA | bcf34836; IFMA |
| Transfers | All 60 million settled | All settled |
| **p99; its limit** | **6.03 s** (goal 5); 2.14 s: 2.8 times | **2.54 s** in the worst 10 s (goal 2.5); 2.14 s: 1.2 times |
| **CPU time per transfer; its limit** | 6.5 to 6.9 µs; 3.6 µs: 1.9 times | About 15 µs; 3.6 µs: 4 times |
| *The median block, in ms after its slot's end: half of the validators, 90%, the last* | | |
| Has the proposal | 132, 164, 449 | 67, 84, 282 |
| Has all its batches | 279, 597, 2,034 | 77, 140, 433 |
| Has executed it | 327, 659, 2,455 | 82, 148, 438 |
| Has a quorum's approvals | 561, 710, 2,869 | 265, 309, 487 |
| Has finalized it | 706, 755, 3,345 | 300, 321, 487 |
| The long tail, from 90% to the last | 2,590 | 166 |
| *A request, in ms: until its slot's end + missed seals + finality + the receipt* | | |
| Typical | 2,602 = 1,449 + 99 + 738 + 315 | 1,466 = 1,088 + 0 + 293 + 85 |
| The slowest 1% | 15,700, of which 12,800 precede the attempt that succeeded | 2,584 = 336 + 1,772 + 333 + 143 |
| *The machines' time, over the whole run* | | |
| Computing in the node | 26% | 13% |
| Sending: the node's system calls, which include its writes; the tunnel | 8%; 26%, at 90 Mbit/s each way | 5%; 4% |
| On disk (iowait) | 0%, at 21 MB/s | 0% |
| Withheld by the host | 10% | 5% |
| Idle, which is waiting for the slot's end and then for the quorum | 17% | 67% |
| Other: interrupts, and processes that were not attributed | 13% | 6% |
| **Why the last were last** | Slower machines. They get their batches late, and some stay 10 to 19 s behind. | Machines with much steal time, and lost packets |

The machines' time is not cut off at the 90% mark. Batches are verified all through a slot, so the whole run is the honest window.

### With the rate, machines are busy, and the tail is one member's node

A quorum does not wait for the slow machines, but their own members do: a receipt comes from the member's node. When a busy member's node was 10 to 19 s behind, its clients turned to other nodes,
whose admission had no room for a second member's load. That is most of the slowest 1%. A typical 10 s had a p99 of about 4 s, the worst had 34 s, and 3.9% of the transfers were refused at first.

The tunnel takes a quarter of each machine. A real network card would return most of that, so this run probably understates two real cores.

| Change | Result |
| --- | --- |
| A busy node admits the load of a member that fails over | Built. **Not shown at this size**: the second cluster had 11 to 45% of steal time, and settled 68,000 to 75,000/s with the old commit as with the new ones. |
| Batches to other sites grow with the load | Built. A block has 1,490 batches instead of 1,700, and receiving them takes 16% of the profile instead of 22%. No gain in throughput was measured. |
| A shortcut in building a batch's tree | 40 to 37.5 µs per batch. Dropped. |
| `GOMAXPROCS=4` on two cores | 49,000/s instead of 60,000/s. Dropped. |

### With the validators, machines wait, and the tail is a missed seal

The slowest 1% arrive a third of a second before their slot's end, on average, and miss its block. They cross to a disseminator and then to the leader; lost packets and slow machines on that way are the likely causes.
Finality takes 300 ms, and 230 ms without load, where the network needs 160. About 45% of the CPU time is per batch and not per transfer: a block has 480 batches of 50 transfers.

The first 116 s also had two windows with 3.5 and 3.7 s, whose [leaders had a slow host](slow-hosts-as-leaders.md).

## Faults among 1,000

The p99 of the worst 10 s, at 12,000/s. Faults hit the site with 30% of the stake. Runs B and C had no IFMA, and their machines were 45% busy.

| Window | A: bcf34836 | B: fe1b5594 | B, without one load machine that had 50% of steal time | C: with 23f6a6aa | Goal |
| --- | --- | --- | --- | --- | --- |
| No fault | 2.54 | **10.9** | **2.73** | **2.67** | 2.5 |
| The site is cut off | **3.75** | 2.66 | 2.65 | 2.61 | 3 |
| It returns | 2.61 | 2.78 | 2.73 | 2.74 | 3 |
| It loses power | **3.51** | **4.37** | 2.87 | **3.13** | 3 |
| Its own clients | 3.80 | 3.31 | | 3.64 | 4 |
| Its links lose 10% | | 2.81 | 2.61 | | 3 |
| 150 validators equivocate | | **4.07** | 2.55 | | 3 |
| All restart | **16.1** | **27.6** | **23.6** | **19.7** | 6 |

The penalties were final within 2.04 slots. Run C also asked for 36,000 statuses per second, and had persistent digest stores. `marrow-lab check` passed on each shard of B and C, without a timeline of the faults; the longest gap with a quorum was 1.08 slots.

**With half a core each and no IFMA (77384423), 1,000 validators collapsed.** They were 78% busy and had a p99 of 4.6 s without a fault. Eight era changes followed each other, and transfers did not finish.
Those were the [registrations after a power loss](short-of-cpu-time.md), and the network recovered after its clients had given up. It did not recur with a core each.

### A restart of all

In B, the chain was too young for a snapshot, so every node executed it again from genesis. A busy new chain now takes its first snapshot after one interval. In C, the first block was final about 7 s after the last.
The rest of the 19.7 s is the backlog: members whose nodes start last, [dials](redial-storm.md), and admission, which lets retries in slowly.

C ended with a real power loss of all machines. Finality returned after about 10 s, and nothing final was lost. **But 2,614 transfers got no receipt before their clients gave up**, and 1,399 of those had settled.
On an idle network, a node kept refusing retries: [its allowance sustained itself](overload-delay.md#an-allowance-that-sustained-itself). d573b94d fixes that in unit tests. Runs D to F confirm it.
[restart-of-all.md](restart-of-all.md) continues from here.

## The table after the changes to restarts

Three runs on one cluster with IFMA, whose median machine was 33% busy and had 6% of steal time. Every validator has a persistent digest store on its machine's disk.
Besides the 12,000/s, the third site's own clients send 600/s. The 150 smallest validators equivocate at 105 s, beside 3,000 valid and 3,000 forged records. Each figure is the p99 of the worst 10 s.

| Window | D: bb2e2ff2 | E: bb2e2ff2 | F: 5098fc9b with 3a15455e, and 36,000 status queries/s | Goal |
| --- | --- | --- | --- | --- |
| No fault | **2.60** | **2.61** | **2.61** | 2.5 |
| The site is cut off | 2.83 | 2.93 | **3.11** | 3 |
| It returns | **3.08** | 2.66 | **3.19** | 3 |
| It loses power for 8 s | 2.92 | 2.73 | 2.78 | 3 |
| Its own clients in those three | **4.45** | **4.63** | **4.38** | 4 |
| Its links lose 10% | 2.75 | **3.03** | 2.69 | 3 |
| 150 equivocate | 3.00 | **4.19** | 2.69 | 3 |
| All are killed, and start 1 s later | **12.7** | **12.2** | **8.5** | 6 |
| All machines lose power for 3 s | **14.2** | **15.9** | **11.7** | 10 |

Every transfer got its receipt, and none was refused. `marrow-lab check` passed on 20 of the 21 shards; I stopped the nodes before F's small shard had read the final ledger.
The longest gap with a quorum was 1.24 slots, and each of the 150 penalties was final within 2.23 slots. A power loss here drops the writes that were not synced.

- **D and E had no snapshot.** Their load began at height 19, so the first interval had too few transfers for one, and the next was due after 1.25 million. 720 validators executed the chain from genesis, and were up after 4.5 s.
  The 280 that had restarted before took 1.8 s. A chain now takes its first snapshot whenever it becomes busy, which is F's gain of about 4 s.
- **F's restart:** the median node was up 2.05 s after the kill, and the first block was final at 4.2 s. Three views failed before it, as their leaders were not up yet. The backlog took two more blocks, until 6.9 s. The slowest tenth of the nodes finalized 1 to 2 s later than the rest.
- **E's 4.19 s and F's 3.11 and 3.19 s are late receipts, not late blocks.** Most of their slowest 1% belong to one member, whose receipts came 1.8 to 2.6 s after its node's finality. Whether its node, its load machine or their link was slow is not traced.

### A rolling upgrade

1,000 validators of 5a69bec9 got 12,000/s, and a seventh of them restarted with bb2e2ff2 every 12 s. Every transfer got its receipt, all six shards passed the check, and the longest gap was 1.26 slots.
The worst 10 s had **5.9 s**, counting the clients of the restarting nodes: in version 4's full mesh, a node needs seconds to reach the others. From 10 s after the activation, p99 was 2.5 to 2.7 s.
53 nodes of the last seventh logged an invalid batch in the second in which version 5 began, just before they had to exit.

### The brief's failures among 640

One run of F's build with 640 validators, at 4,000/s and 600/s at the third site. That site has 200 validators, with 31% of the stake. All seven shards passed the check, every transfer got its receipt, and the longest gap with a quorum was 1.21 slots.

| Fault | Worst 10 s; that site's clients | |
| --- | --- | --- |
| None | 2.36; 2.41 | |
| 150 equivocate, with 6,000 records | 3.19; 2.48 | One penalty each, within 1.83 slots |
| The 200 lose power for 5 s, and half start from disks that are 32 s old | 4.08; 3.81 | All were `active` within 9 s of their start, without a penalty |
| All machines lose power for 3 s | 8.47; 8.65 | No operator |
| The 153 honest keys of that site get standbys at the others, and it is cut off | 3.72; 3.97 | The standbys took over 6.0 to 8.1 s after the command for the cut |
| It returns, and later the standbys are killed | 2.60; 3.36 | The first hosts took over in 2.8 s |

So takeovers meet their 10 s with a core each, while [`640/failover-pairs.toml` fails](short-of-cpu-time.md) on 32 cores. This run lacks that scenario's partition between east and west.
The brief's first failure, a day of votes, is only in [the vote index's benchmark](vote-index.md).

## 160 validators on a slow cluster

At b25b4a83, 100,000/s overloaded this cluster within a minute: it settled 75,000 to 80,000/s, with the median machine 83% busy. A leader on a slow host sealed with up to 32 MB unverified. I stopped that run.

| 60,000/s | CPU per transfer in the node; in the tunnel | Batches per block | p99 |
| --- | --- | --- | --- |
| c5230ec8, 70 s | 9.7 µs; 6.3 µs | 1,205 | 3.1 to 3.3 s in the four shards that I read |
| b25b4a83, its first 70 s | 9.4 µs; 6.1 µs | 844 | 3.2 to 5.5 s per 10 s |
| b25b4a83, ten minutes | 9.6 µs; 6.2 µs | | **4.78 s**; 10.5 s in the worst 10 s |

All 36 million transfers got a verified receipt. The shards' final read of every block timed out or was stopped, so `marrow-lab check` did not run.
Blocks were final after 0.42 s throughout. The slow windows coincide with a few nodes that were seconds behind, among them the second largest member's, and three load machines had 19 to 44% of steal time.
So these machines are a third slower than the first cluster's 6.5 to 6.9 µs, and the larger batches gain about 3% here. **100,000/s within 5 s remains unshown.**

## 30,000 transfers/s

Two runs of c5230ec8, with 1,000 validators on 125 machines with eight virtual cores and IFMA. The hosts withheld 10% of the median machine's time, 35% of the tenth slowest in a hundred, and 60% of the slowest.

| Run | No fault | The site is cut off | Afterwards |
| --- | --- | --- | --- |
| 20,000/s | p99 3.5 s | 4.3 s | 4.4 s |
| 30,000/s | **13.2 s**; blocks final 1.2 s after their slot | **Overload**: about 18,000/s settled, and one gap of **4.5 slots** | **19% of the run's transfers got no receipt** before the clients gave up |

The first run was meant to have 30,000/s. Two of its six load shards took 86 and 161 s to read their opening balances across sites, eight at a time, and one then sent its whole backlog during the power loss. The lab now reads 48 at a time.

In the second, the median machine was 75% busy, and its threads waited for a core 47% of the time. A validator took 15 µs per transfer, and the tunnel 2.7 more.
Without the third site, a quorum needs 67 of the remaining 70% of the stake, so it waits for nearly the slowest machine. Up to 45 MB of batches then waited at the leader for that quorum's reports. No answer was wrong.

So one virtual core does not carry 30,000/s among 1,000; the target has two. The largest avoidable cost was [the number of batches](batch-sizes.md). The rest of the profile is flat: signatures 12%, execution 11%, writes to the page cache 6%, the history index 6%.

**With two cores each** (250 machines, F's build), one run of 66 s settled all 1.98 million transfers, and the median machine was 31% busy.
The worst 10 s had **3.12 s** without a fault (goal 3; those were the first after the launch, and the next had 2.5 to 2.7 s), 2.63 s while the site was cut off, and 3.71 s after its return (goal 4).
That is no capacity figure: it is not ten minutes, the site lost no power, and the machines were gone before the shards had read the final ledger.

## 500 ms slots

One run of c5230ec8 with 640 validators on those machines, at 4,000/s for 50 s, missed no slot. The generator began 7 s late, so the first 20 s do not count. Then p50 was 0.76 s, and the worst 10 s had a p99 of **1.28 s** (goal 1.2).
The median block was final 0.29 s after its slot. The slowest 1% missed one seal, which was 0.29 s away on average. Half of the load's clients are at another site than their node, which costs them 80 ms.

## Version 6

Each figure is one run, with IFMA. [The schedule of admissions](admission-schedule.md) has the profile on one machine.

### 100 million accounts

Twelve validators with two cores, 30,000/s for ten minutes. The site with 30% of the stake is cut off at about 130 s for 60 s, and validator 6 is erased at 300 s. The machines of the last three columns default to CUBIC.

| Figure | 6412435f with BBR | 6412435f with CUBIC | 9d5ce574 | 4285cce9, with a genesis of version 5 |
| --- | --- | --- | --- | --- |
| Transfers without a receipt, of 18 million | 0 | **3.3 million** | **2.4 million** | 0 |
| Worst 10 s before the fault, s | 3.6 in the whole run | Overload | 2.89 | 3.09 |
| While the site is cut off | | Overload | 2.92 | 3.75 |
| After its return | | Overload | **Overload** | 2.94 |
| While the erased validator catches up | | Overload | **Overload** | 3.04 |
| Its time until `active`, s | 61 | 125 | 132 | 53 |
| CPU per transfer in the node, µs | 12.6 | 13.1 | 11.4 | 10.6 |
| The median machine before the fault: the node; the tunnel; idle | | 20%; 6%; 68% | 17%; 7%; 69% | 16%; 6%; 73% |

Two things broke. With CUBIC and 0.5% loss, the release could not carry the load on idle machines. [Peer connections now select BBR](busy-member-fills-its-uplink.md).
And the new bound on lag [took every catch-up for an overload](bound-on-lag.md#what-failed). No simulator test had a return from an outage under a load above the floor.

### 640 validators with half a core each

| Offered | 6412435f | Version 6 |
| --- | --- | --- |
| 12,000/s | 14.8 µs; about 450 batches per block; p99 2.57 s | 13.5 µs; 350 batches; 2.68 s, with a noisy load machine |
| 25,000/s | About 19,000/s settled, and 12% of the stake fell behind | 11,000 to 12,000/s, the floor |

At 12,000/s, half of the validators had finalized a block 310 ms after its slot, 90% after 335 ms and the last after 450 ms. The machines spent 25% in the node, 7% in its system calls and 6% in the tunnel. The hosts withheld 10%, and 49% was idle.
**The goals of 7 µs and of 25,000/s are missed**, the first by 1.9 times and the second by half. A third of the cost is still [per batch](batch-sizes.md).
The rate is now that of the two or three machines whose hosts withheld over half of their time: [the budget follows them](backlog-beyond-the-budget.md), while the others idle.

### 160 validators at 100,000/s

9d5ce574 settled 78,000/s at 8.5 µs each, with no gap above 2.8 s. The median block was final after 563, 600 and 1,842 ms at half, 90% and all of the validators.
The node took 34% of the machines' time, the tunnel 24% and the hosts 8%; 24% was idle. I stopped the run after four minutes, and did not summarize its receipts. **The goal is missed**, on machines like those of the slow cluster above.

## What stands in the way

| Goal | Obstacle | Measurement |
| --- | --- | --- |
| 100,000/s within 5 s | Machines are 83% busy, so the slowest fall behind, and their members' load has to move. | 12.8 of the slowest 1%'s 15.7 s precede the successful attempt. |
| 2.5 s among 1,000 | Transfers miss a seal that is a third of a second away, and finality and the receipt take 0.4 to 0.5 s. | The slowest 1% above |
| 30,000/s among 1,000 | Two cores each carry it for a minute, and one does not. | 15 µs per transfer |
| A restart of all within 6 s | The start itself, leaders that are not up yet, and two blocks of backlog | 4.2 s to the first block, and 8.5 s for p99 |

Not run: 1,000 validators for ten minutes at 30,000/s, or at 100,000/s.

## Questions that need many machines

One 32-core machine has run 63 validators at 12,000 transfers/s, and 640 at 500/s. It cannot answer these:

| Question | Why 32 cores cannot | The smallest cluster |
| --- | --- | --- |
| Do 160 validators with two cores and 250 Mbit/s hold 100,000/s on three sites for ten minutes, and what limits them? | They need about 100 cores for execution alone, and 1.2 TB of disk. | 160 machines with two cores, and 32 cores for the load |
| Which part of the wait grows from 63 to 1,000 validators, without a fault and while a site fails? Is it the leader, as [the model](site-failure.md) suggests? | 1,000 validators at 12,000/s need about 100 cores, and crowded cores hide the leader's queue. | 125 machines with four cores and eight validators each |
| If the first holds: do 1,000 hold 30,000/s and 100,000/s? | The same | Those 125 machines for 30,000/s |
| With half a virtual core each, 1,000 validators were starved, and collapsed in the site's failure. Which of those findings remain with a core each? | 32 cores are 30 times more crowded. | 125 machines with eight cores |
| Do larger batches, and admission that allows for a failover, bring 100,000/s within 5 s? | As in the first row | As in the first row |
| Do the rule for slow hosts and the shared redial remove the slow windows among 1,000? What do equivocators, a lossy switch, status queries, a power loss of all machines and 30,000/s add? | The simulator did not reproduce the slow leaders. Only separate machines drop unsynced writes. | 125 machines with eight cores, for three runs |
| Do 1,000 validators hold 30,000/s while a site fails? Does a rolling upgrade from version 4's full mesh disturb 1,000 under load? Do 640 hold 500 ms slots on three sites? | 30,000/s among 1,000 needs about 600 cores, and the other two about 200. On 32 cores every deadline is decided by crowding. | 125 machines with eight cores, and 7 for the load, for one run each |
| Do 160 validators hold 100,000/s within 5 s, now that a failed-over member is admitted and urgent batches are larger? Do the more frequent increments cost capacity? | As in the first row | As in the first row |
| What do the fault table, a rolling upgrade and a power loss of all give after the changes to restarts, in three runs? Do the brief's failures and a takeover by standbys pass among 640 with a core each, where 32 cores fail? Do 1,000 with two cores hold 30,000/s? | 32 cores give each of 640 a twentieth of a core, and only separate machines drop unsynced writes. | 125 machines with eight cores and 6 for the load; 125 more only for the last question |
| Where does the CPU time of 640 validators with half a core each go at 25,000/s, before and after the work on the cost of a transfer? Do they hold that rate while a site fails? Does a burst still use up their fault tolerance? | They need about 250 cores. On 32, the cost per batch, message and packet is hidden by crowding. | 40 machines with eight cores and 16 validators each, and 4 for the load |
| Does a ledger of 100 million accounts hold 30,000/s for ten minutes on three sites, while a site fails and an erased validator catches up? | Twelve validators need 24 cores that nothing else uses, the load six more, and the emulated links several, since a snapshot of 1 GB crosses them. | 12 machines with two cores, and 2 for the load |
| Do 160 validators hold 100,000/s with the bound on lag? This row was written after the run. | As in the first row | As in the first row |
| Does the run with 100 million accounts pass once a catch-up no longer cuts the budget? This is the question of two rows above, asked again. | The same | The same |
| Once refused clients stay with their own nodes, are new payments among 640 normal from 10 s after a burst, also while a site is cut off? Do they then hold 25,000/s? | [A model at a tenth of the size](backlog-beyond-the-budget.md) passes, but its lag is forced. Real lag needs half a core for each of 640. | 40 machines with eight cores and 16 validators each, and 7 for the load, for three loads on one network |
| Do those results hold after the changes to the windows, to the growth of blocks, to dials and to clients' checks of a claim? Does goodput stay up when a site fails in a burst, and 25,000/s when one fails? | As above. The slow growth showed only with three sites and one of them cut off. | The same machines, for the same three loads |
