# Earlier figures

The performance page had grown to 6,900 words, with figures of four protocol versions side by side, and a reader could not tell which were current.
It now has only those of version 5. This is the page as of c5230ec8, so "now" means that commit or the one that a table names. It omits the section on two-phase payments, which did not change.

Latency runs from a transfer's scheduled send time to its verified receipt, under open-loop load. With 2 s slots, p99 cannot
be below 1.98 s. Unless a row says otherwise, runs use default settings and retries, deposits 100x apart, skewed accounts and one signature
per transfer, and every receipt and final balance is checked. Figures that miss their target are bold. [lab.md](../docs/lab.md) explains the commands.
Figures are from the commit that they name, or else from 3c61a0d or shortly before.

| Hardware | Description |
| --- | --- |
| Cluster | Virtual machines with 8 AMD EPYC cores, one validator pinned to each core. Traffic passes through user-space tunnels on the same cores. Machines differ in speed by up to 2x. The load comes from other machines. |
| Zen 4, Zen 5 | One 32-core virtual machine with AVX-512 IFMA, which also ran other work. |
| Idle | One 32-core AMD EPYC virtual machine that ran nothing else. |

## Faults

1,000 validators on the cluster with protocol version 5, 10 million accounts, UUIDs and 12,000 transfers/s with `--hot-ratio 0.2`. Three sites are 80 ms apart
(round trip), with 0.5% loss each way, 1,500-byte packets and BBR. Faults hit the site with 30% of the stake. Figures are the p99 of the worst 10 s, in up to three runs at bcf34836, fe1b5594 and 23f6a6aa.
The commands are `marrow devnet --init-only --hosts ...`, `marrow node`, `marrow-lab load` and `check`. The [journal](where-the-time-goes.md) has each run, and divides the waits.

| Condition | p99, s | Target, s |
| --- | --- | --- |
| No fault | **2.54 to 2.73** | 2.5 |
| The site is cut off | 2.61 to **3.75** | 3 |
| It returns | 2.61 to 2.74 | 3 |
| It loses power, and restarts | 2.87 to **3.51** | 3 |
| Its own clients, who list one other node | 3.31 to 3.80 | 4 |
| Its links lose 10% of the packets (one run) | 2.61 | 3 |
| 150 validators equivocate (one run); their penalties are final within 2.04 slots | 2.55 | 3 |
| All 1,000 are killed, and started again | **16.1 to 23.6** | 6 |

- One run's figures omit a load machine that got half of its CPU time. With it, that run had **10.9 s** without a fault, and up to 4.37 s during one.
- After a power loss of all machines (one run), finality returned in about 10 s. **2,614 transfers got no receipt** before their clients gave up, as a node refused their retries. The present allowance for retries has not run at this size.
- With half a core each and no IFMA, 1,000 validators had a p99 of **4.6 s**, and **did not recover** from the site's failure.

### 640 validators, with protocol version 3

640 validators on the cluster at c37e85f, with the same sites and rate. Clients use the other two sites, and a further
600 transfers/s go to that site, from clients with one healthy node in their list. Figures are the worst p99 of three runs, unless a row says otherwise.
Limits on disks and links apply to a machine's eight validators together.

These runs all pass the [check](../docs/guarantees.md), and every payment got its receipt. The longest gap in finality with a connected quorum was 2.85 slots
(limit 4), and 4.75 slots with the outage of a power loss. The [journal](checker.md#the-check-at-c37e85f) has each run and the causes of the misses.

| Condition | p99, s | Target, s | The site's own clients, s |
| --- | --- | --- | --- |
| No fault | **2.71** | 2.5 | 2.67 |
| The site is cut off for 30 s | **5.06** | 3, and 6 for its own clients | 5.24 |
| The 30 s after its return | **3.05** | 3 | 3.06 |
| Its disks give each validator 10 IOPS and 1.25 MiB/s for 30 s (one run) | 2.45 | 3 | 5.57 |
| Its links give each validator 10 Mbit/s for 30 s (one run) | 2.52 | 3 | 5.43 |
| Both limits at once (two runs) | **4.77** | 3 | 6.76 |
| Its leaders relay nothing and propose empty blocks for 30 s | 3.24 | 5 | 5.93 |
| 150 validators equivocate, with 6,000 valid and 6,000 forged records | 2.70 | 3 | 2.62 |
| 200 validators restart, half from disks that are 30 s old | 2.83 | 3 | 3.16 |
| All 640 are killed, and started a second later | **12.8** | 5.5 | 12.2 |
| All machines lose power for about 3 s | **23.1** | 8 | 20.1 |
| Proposals, repeated and invalid transfers, and payment details (one run) | 2.58 | | 2.42 |
| A burst of 120,000 transfers/s for 10 s (one run) | 53.2 | | 12.3 |

The 150 penalties were final within 2.03 slots. The last of the 200 validators was `active` after **13.6 s** (target 10). After a power loss, half of the
validators were `active` within 12.2 s, and the last after 31.8 s. The burst's backlog lasted for 53 s after its end, and new transfers waited with it.

The next faults follow each other at intervals of 15 s, while every validator's link is limited to 25 Mbit/s. The target is 4 s in each window.

| Fault of the site | p99 during it, s | Afterwards, s | The site's own clients during it, s |
| --- | --- | --- | --- |
| It is cut off for 24 s | 2.80 | 2.63 | 4.64 |
| Its links go down for 3 s, four times | 2.90 | 2.59 | 3.66 |
| It loses the link to one other site for 15 s | **4.03** | 2.67 | 3.99 |
| Its links lose 10% of the packets for 15 s | 2.90 | 2.63 | 3.04 |
| Its processes pause for 15 s | 2.97 | **4.47** | 5.98 |

One fork was run, with 64 validators on 11 two-core machines. Failover pairs with 40.4% of the stake finalized on both sides of a partition. Within 1.7 s of its
end, all nodes had halted, and each served a valid report. The reports convict the pairs and no honest key.

### Each 10 s, with protocol version 5

The p99 of the worst 10 s at 12,000 transfers/s, on three such sites. The lab's figures are the worst of three runs of `scenarios/wan/site-failure.toml` with 63 validators
on 32 idle cores, at 22a503a5. The simulator's are one run of `TestSiteFailure` with 64 validators, in which the site fails at its leader's seal. They end at the node's finality, without the receipt.

| Window | Lab, s | Simulator, s | Target, s |
| --- | --- | --- | --- |
| No fault | **2.70** | 2.23 | 2.5 |
| A site with 30% of the stake is cut off | 2.78 | 2.61 | 3 |
| It returns | 2.92 | 2.23 | 3 |
| It loses power, and restarts | **3.17** | 2.66, with 300 validators at 1,000/s | 3 |
| Its own clients, who list one other node | **4.02** | | 4 |

With 500 ms slots and 4,000/s (target 1.2 s), 15 validators in the lab had 1.01 s in one run of `scenarios/wan/short-slots.toml`. 100 simulated ones have 0.75 s, and 0.88 s while a site fails.
A block costs each of 64 validators 16.5 to 18.7 ms of CPU time on Zen 4:
`marrow-lab bench --validators 64 --rate 4 --slot 500ms`. The [journal](site-failure.md) divides the waits.

## Many validators on one machine

`marrow-lab run scenarios/640/FILE` runs all 640 validators on 32 cores, at 500 transfers/s. The limit on a gap in finality with a connected quorum is 4 slots.

| File | Machine, commit and runs | Longest gap, slots | p99, s |
| --- | --- | --- | --- |
| `power-cut.toml` | Idle with AVX2, c37e85f, three | 1.96 to 2.39 | **23.3 to 24.0** (target 20, of which the outage is 8) |
| `random-faults.toml` | Zen 5, f6206f2, one | **4.30** | 11.8 |
| `exit-race.toml`, `fork.toml` | Zen 5, shortly before 1445de8, one each | 1.11, 2.66 | |

`power-cut.toml`, `exit-race.toml` and `fork.toml` pass. `random-faults.toml` **fails** once in its 608 s, when a partition of 30% of the stake ends while 60 restarted
validators recover. Every transfer gets its receipt.
`partitions.toml` was last run at full size at c1218f3. [Version 4](#cost-of-the-fixes-in-protocol-version-4) has its own results.

Those runs had a full mesh. In three alternating runs of `power-cut-with-absent.toml` on the idle machine, version 5's [sparse mesh](../docs/peers.md#connections) passed each time:

| Mesh | Launch, s | Longest gap, slots | p99, s | Peers of a node |
| --- | --- | --- | --- | --- |
| Full, 41068a23 | 94 to 98 | 3.06 to **4.30** | 31.2 to 39.0 | 639 |
| Sparse, 0568fe38 | 8 to 11 | 2.15 to 3.99 | 28.3 to 31.4 | 105 to 247 |

The next figures are from three runs on the idle machine with AVX2, at 9558f41.

| Figure | Command | Result | Target |
| --- | --- | --- | --- |
| A validator's idle CPU time among 640, and among 64 | `marrow-lab bench --validators N --rate 1 --duration 20s` | 15.2 to 16.2 ms/s, and 16.5 to 17.7 | At most 1.5 times |
| p99 at 12,000/s with 96 validators, four per core, while a site is cut off | `marrow-lab run scenarios/wan/crowded.toml --cpus 0-23` | 2.66 to 5.56 s | 6 s |
| In the 10 s after its return; later | | 2.80 to 2.94 s; 2.54 to 2.56 s | Normal within 10 s |

## Full links

`marrow-lab run scenarios/wan/FILE` sets up the same network as these runs: 64 validators in network namespaces on the idle machine, 12,000 transfers/s,
three sites 80 ms apart, 0.5% loss, 1,500-byte packets and CUBIC, with each validator's link capped. One site is cut off for 30 s; in `bridge.toml`, two sites lose only
their common link. Ranges of three runs, one at 9558f41 and two at 420aaf9. No run missed a slot, and the longest gap in finality was 1.6 slots.

| File | Mbit/s | p99 before the fault, s | During it, s | After it, s | Target, s | The site's catch-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| `100mbit.toml` | 100 | 2.30 to 2.35 | 2.30 to 2.33 | 2.29 to 2.32 | 2.5 | 8 |
| `40mbit.toml` | 40 | 2.37 to 2.41 | 2.35 to 2.43 | 2.38 to 2.43 | 3 | 15 |
| `25mbit.toml` | 25 | 2.52 to 2.61 | 2.47 to 3.34 | 2.49 to 2.58 | 4 | 30 to 38 |
| `bridge.toml` | 100 | 2.29 to 2.33 | 2.61 to 2.67 | 2.31 to 2.33 | 4 | |

These figures need spare CPU time. With two such networks on the machine, the worst window of the last three rows had a p99 of **5.2 to 6.1 s**.

A transfer takes 82 bytes on a link. At 12 Mbit/s with default retries, 8,200 and 8,630 transfers/s settled in two runs, and the longest gap was 2.6 slots. Of the first attempts, about 60% were
refused, **6 to 7%** timed out, and the load generator could not send 2 to 8%.

`long-outage.toml` kills one of 15 validators for five minutes, on links of 40 Mbit/s. In three runs at 9558f41 it caught up in 37.4 to 37.5 s, where the link allows about 32 s.
p99 was 2.43 to 2.45 s during and after the outage, and no run missed a slot.

## Capacity

160 validators with two cores and 250 Mbit/s each, on the three sites of [Faults](#faults), settled **100,000 transfers/s for ten minutes** at f0dc35d3, with IFMA, 10 million accounts and UUIDs.
In that one run, p50 was 2.60 s and p99 **6.03 s** (target 5); the worst 10 s had **34 s**. A validator took 6.5 to 6.9 µs of CPU per transfer, 90 Mbit/s each way, 21 MB/s of disk and 2.0 GB of memory.
Machines whose hosts withheld 11 to 45% of the CPU time settled only **68,000 to 75,000/s**. Among 1,000 validators, the targets of 30,000/s and 100,000/s are **not measured**.

The next table is of protocol version 3: 160 validators on the cluster at one site, at 87c5e73, with 10 million accounts, `--hot-ratio 0.2`, debug logs and packets of up to 60,000 bytes. Each row is
one run of `marrow-lab load --duration 60s` in four shards, on a new network. The machines' page caches were filled first, because a first touch of memory is
slow on these virtual machines. `marrow-lab check` passed on each shard, no slot was missed, and every transfer got its receipt.

| Offered per second | Settled per second | p50, s | p99, s (target 3) | Refused at first | A validator's CPU, % of its core: mean and range |
| --- | --- | --- | --- | --- | --- |
| 120,000 | 119,847 | 1.41 | 2.54 | 0.03% | 51 (30 to 73) |
| 150,000 | 150,000 | 1.51 | 2.86 | 0.3% | 63 (43 to 83) |
| 170,000 | 160,473 | 1.98 | **4.68** | 2% | 69 (48 to 84) |
| 200,000 | 159,417 | 4.98 | **38.5** | 48% | 69 (45 to 85) |

The highest rate within 3 s is **150,000/s**, and the target is 200,000/s. At that rate a validator needs 4.2 µs of CPU per transfer, about 100 Mbit/s each way,
32 MB/s of disk space and up to 1.1 GiB of memory. The [journal](capacity-160.md#150000-transferss-at-87c5e73) has the profile and the roofline.

These results have three limits:

- A minute does not fill the 5.5 minutes of remembered IDs, after which memory and snapshots are larger.
- The tunnels and the kernel can use any idle core of a machine. On 160 one-core machines, c30d39a settled only about 60,000/s, for an unknown reason.
- 1,000 validators at one site, at 469af79, held 60,000/s for 48 s with a p99 of 2.78 s, and did not sustain 100,000/s.

`marrow-lab bench --validators 16 --rate 20000 --duration 15s` on eight cores, alternating with earlier releases. The ratio is `stdlib_verify_us` over `cpu_us_per_transfer`.

| Instructions and machine | CPU per transfer, µs | Ratio | Target | c1218f3, µs | 0af2854, µs |
| --- | --- | --- | --- | --- | --- |
| AVX-512 IFMA; a cluster machine, 87c5e73 | 5.8 to 6.1 | **12.1 to 12.3** | 20 | 5.6 to 6.4 | 7.4 to 7.9 |
| AVX2 (`GODEBUG=cpu.avx512ifma=off`); another one | 10.7 to 13.4 | **6.5 to 6.7** | 11 | 12.0 to 13.3 | 18.6 to 19.8 |
| AVX2; idle, Zen 3, cff4e35 | 10.3 to 11.5 | **7.1 to 8.2** | 11 | 10.8 to 14.1 | 16.4 to 17.1 |

### Cores

Node 0 has the measured cores, gets no requests, and is in every quorum. It is also an archive node. With IFMA, the targets are 150,000/s on one core and 450,000/s on four, for ten minutes. **Neither is shown.**

```sh
marrow-lab bench --hot-ratio 0.2 --accounts 10000000 --validators 3 --stakes 2,1,1 --load-nodes 1-2 --cores-per-node 1,8 --rate 150000
marrow-lab bench --hot-ratio 0.2 --accounts 10000000 --validators 5 --stakes 3,1,1,1,1 --load-nodes 1-4 --cores-per-node 4,5 --rate 450000
```

| Machine and commit | Node 0's cores | Offered per second | Settled per second | p99, s | Node 0's CPU per transfer, µs |
| --- | --- | --- | --- | --- | --- |
| Idle, without IFMA, 8fd6d9a4, three runs | 1 | 150,000 for 30 s | 104,000 to 126,000 | **10.5 or more** | 7.3 to 8.9 |
| The same | 4 | 450,000 for 40 s | 216,000 to 231,000 | **Infinite** | 11.5 to 12.6 |
| Zen 4, ae7cf150, two validators, one run | 1 | 40,000 for ten minutes | 39,985 | 2.50 | 9.9 |
| Xeon with IFMA, 019225a4, two validators on 12 cores, one run | 1 | 150,000 for 30 s | 149,120 | 2.46 | 6.3 |
| The same, whose only ingress node has five cores and falls behind | 4 | 200,000 for 30 s | **128,908** | **Infinite** | 8.7 |

- In the four-core runs, the ingress nodes and the load generator were the limit. Node 0 used 2.6 of its cores.
- An archive node takes 0.2 to 0.3 µs for each ID that it attests. From 268 million IDs on, and after a restart, that [grows](attestation-cost.md) to 3 µs, or 6 µs under load. With four or more validators, `--archive-nodes 1-3` makes node 0 an ordinary one.
- Each archive node keeps about 140 bytes per transfer, so ten minutes at 450,000/s take 38 GB on each.
- A node with one core and two peers catches up in 6.2 s after a pause of 8 s at 140,000/s. [That](catch-up-rate.md) was not measured at 350,000/s, or with one peer.

The [journal](cores.md) has the profile, and runs without HTTP that reach both rates briefly.

### 100 million accounts

One validator on four cores of the Zen 4 machine serves all clients at 100,000 transfers/s for ten minutes. All accounts have a balance. It is then killed under load, and started after 1 s.
Each column is one run of `marrow devnet --init-only --stakes 1 --members 640 --accounts N` and `marrow-lab load`.

| Figure | 10 million, `--hot-ratio 0.2` | 100 million, the same | 100 million, `--skew 0` |
| --- | --- | --- | --- |
| Commit | b3ffd646 | b3ffd646 | 227ffead |
| Peak resident memory, MiB | 2,021 | 3,940 | 3,875 |
| CPU per transfer, with the API, µs | 22.0 | 22.4 | 21.1 |
| Of that: execution and the state root; snapshots and increments | 1.41; 0.14 | 1.84; 0.17 | 2.26; 0.33 |
| All disk writes, MB/s | 23 | 26 | 28 |
| p99 of the ten minutes, s | 2.48 | **8.65** | 2.61 |
| From the start to a new block, s | 4.2 | **10.3** | **19.2** |

- The p99 of 8.65 s came from periods in which the node refused transfers. Lookups of IDs in history took a whole core then, which 227ffead halves.
- A snapshot has 1.1 to 1.2 GB. On two cores, four further starts from the last one took 8.5 to 12.5 s.
- **An erased node did not finish its download** in the 154 s that it got. Its only source sent about 4 MB/s, because it refused most requests. That [cause](catch-up-rate.md) is fixed, and an idle source sends a smaller snapshot at 80 MB/s. This run was not repeated.

`go test ./internal/ledger -bench Execute -cpu 1` times the ledger alone, in µs per transfer. Skewed traffic has the hot account.

| Accounts and traffic | Blocks 17 to 26, in three runs | With all remembered IDs, in one run |
| --- | --- | --- |
| 10 million, skewed | 1.23 to 1.37 | 1.27 |
| 100 million, skewed | 1.60 to 1.67 | 1.50 |
| 10 million, uniform | 1.61 to 1.65 | |
| 100 million, uniform | 1.71 to 1.88 | |

## Beside CometBFT

Marrow at 87c5e73 and CometBFT v0.40.1 ran alternately on idle cluster machines, with the validators on four cores and the load on the other four. A rate counts if,
in three 20 s runs, every transaction commits and p99 is at most 6 s. Rates were searched in steps of 7%. Each row has its own machine.

| Validators | CometBFT's `timeout_commit` | Marrow, per second | CometBFT, unsigned | Ratio (target 2) | CometBFT, signed and durable | Ratio (target 4) |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 100 ms | 36,730 | 18,540 | **1.98** | 6,660 | 5.5 |
| 16 | 0 | 39,300 | 21,220 | **1.85** | 10,000 | **3.9** |
| 64 | 1 s | 8,030 | 3,550 | 2.26 | 750 | 10.7 |
| 64 | 0 | 7,500 | 3,100 | 2.42 | 650 | 11.5 |

Unsigned, CometBFT checks no transaction signatures, and keeps its application state and blocks in memory. A ratio is uncertain by at least one step, and depends on the machine. The
[journal](peer-comparison.md#the-search-at-87c5e73) has the configurations and every run.

## One node's API

`marrow-lab bench-api --node-cpus 0-1 --duration 10s FLAGS`: a two-core node among four validators. Ranges of three runs on the idle machine (Zen 3) at cff4e35.
No measured transfer failed.

| Load | Flags | Result | p99, s | Target, s |
| --- | --- | --- | --- | --- |
| 8,000 HTTPS requests/s with one transfer each, from 16 clients | `--rate 8000` | 159 to 185 µs of CPU per request | 2.33 to **2.48** | 2.4 |
| One member floods its node | `--rate 200 --flood-rate 600000` | It sent 456,000/s, of which 66,000/s were accepted | 2.14 to 2.16 | 2.5 |
| 4,000/s with 250 subscribers | `--transfers-per-request 20 --subscribers 250` | Each got the whole feed | 2.06 to 2.16 | 2.4 |
| 4,000/s with 48 readers | `--transfers-per-request 20 --readers 48` | They read 158 to 173 MiB/s | 2.08 to 2.09 | 2.4 |

The flood stays below its rate, probably because it has at most 2,048 open requests. At 469af79, 8,000 transfers/s through `client.SubmitStream` (`--clients 1 --stream`) had a p99 of 2.10 to 2.11 s.
As single requests over one connection (`--clients 1`), they had 2.30 to **2.46 s** on Zen 4, also before cff4e35.

Version 5 combines the reads and writes of a busy connection. The last two rows are single runs on a shared virtual machine. The journal has
[HTTP/1.1, many connections and every read](api-request-cost.md), and [ingress on several cores](ingress-cost.md).

| Load | dd5dcd4 | Now | Target |
| --- | --- | --- | --- |
| `--rate 8000`, CPU per request; three alternating runs on the idle machine (Zen 3) | 165 to 198 µs | **110 to 135 µs** | 80 µs |
| Its p99 | 2.40 to 3.03 s | 2.11 to 2.12 s | 2.4 s |
| A flood of single transfers: accepted, and the others' p99 | 24,000/s, 2.1 s | 64,600/s, **3.5 s** | 2.5 s |
| Two validators on five cores, 120,000/s offered: settled | 47,800/s | 120,000/s | |

The next figures compare 08817e49 with 019225a4. The first three rows are three alternating runs on the idle machine, beside other benchmarks. The others are from a busy Xeon with IFMA.
The flood has `--rate 200 --flood-rate 600000 --flood-transfers-per-transaction 1`.

| Load | Before | Now | Target |
| --- | --- | --- | --- |
| `--rate 8000`, CPU per request | 172, 144, 125 µs | **146, 135, 122 µs** | 80 µs |
| The others' p99 beside the flood | 2.97, 2.23, 2.28 s | **2.70**, 2.21, 2.21 s | 2.5 s |
| Their failed transfers | 150, 0, 0 | 0 | 0 |
| Their p99 if the node has one core, in one run | 3.40 s | **3.22 s** | 2.5 s |
| What a transfer costs its ingress node beyond another validator, at 100,000/s; now at ea875ac4 | 10.1, 10.7, 10.9 µs | 9.8, 8.9, 9.3 µs | |

Go's HTTP/2 servers alone take 117 to 135 µs for such a request.

## Overload

The targets are a refusal at once, goodput within 10% of its peak, also with retries, and a normal p99 within 10 s of a burst's end.

`marrow-lab bench --validators 4 --members 64 --cpus 0 --duration 40s --drain-timeout 3s FLAGS`: four validators share one core of the idle machine, without IFMA.
Three alternating runs of 08817e49 and 019225a4, each with its own client. The rows ran at the same time on different cores, which differ by up to 30%. 019225a4 missed no slot.

| Flags | Settled per second before | Now | Share of the first row | p99 of refusals before, s | Now, s |
| --- | --- | --- | --- | --- | --- |
| `--rate 100000 --max-attempts 1` | 12,856; 20,667; 15,908 | 18,419; 19,368; 21,808 | | 1.9 to 6.2 | 0.9 to 1.1 |
| `--rate 100000`, with default retries | 13,864; 17,150; 19,468 | 17,587; 14,570; 20,480 | **88%** | 1.8 to 2.2 | **3.4 to 3.7** |
| `--rate 100000 --retry-interval 1s` | 5,231; 9,924; 11,665 | 15,613; 19,282; 19,533 | 91% | 13 to 21 | 1.0 to 1.6 |
| `--rate 22000 --max-attempts 1`, whose requests are smaller | 10,915; 14,188; 13,095 | 14,773; 16,417; 17,060 | **81%** | 2.4 to 6.2 | **0.6 to 3.7** |

The Go client refuses most of the excess [itself](../docs/operations.md#overload), which takes no time. The p99 is that of the node's refusals, with a quarter of a core.

`marrow-lab run scenarios/long/FILE` at ea875ac4 and d573b94d, on reserved cores of a busy Xeon with IFMA and with the data on a tmpfs. One core settles about 24,000 transfers/s there.
Each run is within its file's limits, and missed no slot.

| File | Runs | Goodput in the overload, per second | p99 of refusals, s | Afterwards | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| `overload.toml` | 1 | 23,690 | 0.4 | | 455 |
| `overload-flood.toml` | 1 | 21,481 | 1.3 | | |
| `tenfold-burst.toml` | 5 | **20,744** to 23,424 | **1.4 to 3.2** | From 10 s after the burst, the worst 10 s have a p99 of 2.40 to 2.95 s (limit 3) | 320 to 346 |
| `overload-burst.toml` | 2 | **12,698 to 13,244** | **2.7 to 2.8** | From 20 s after the burst, p99 is 2.33 to 2.36 s | 429 to 536 |

- In `overload-burst.toml`, retries fill the generator's 8,192 open requests, so it sends few new ones. The nodes keep their capacity for those, and are partly idle.
- The refused transfers of a burst wait for spare capacity. In `tenfold-burst.toml` the last ones settled after about a minute.

The [journal](overload-delay.md) has the causes, and the designs that failed.

## An old chain

`marrow-lab build-chain --validators 640 --eras 36500 --replace-validators --transfers 1`, then all 640 validators without load, each with a copy of node 0's data.
On Zen 5 they shared 30 cores, and had their vote indexes on a tmpfs. On the cluster they shared 20 machines.

| Figure | Zen 5, at 9558f41 | Cluster, at 469af79 | Target |
| --- | --- | --- | --- |
| A receipt written with `--checkpoint`; one from era 1 | 3.1 KB; 4.6 KB | 3.2 KB; 4.6 KB | 16 KB |
| `marrow verify --checkpoint`, the whole command, on 8, 2 and 1 cores (medians of 15) | 39, 37 and 38 ms; 37, 36 and 37 ms for era 1. The slowest run took **61 ms**. | **52, 52 and 79 ms**, as on a new chain | 50 ms |
| A receipt for the genesis alone | 362 KB, and 0.3 to 0.8 s to verify | 362 KB, and 0.3 to 0.9 s | |
| The same after 10,000 small stake changes and no turnover (`--eras 10000`) | 13 KB; 14 KB for era 1 | | 64 KB |
| `marrow transfer`, beyond its mean time on a new chain | 0.09 s, and **0.27 s** in the slowest of 12 runs | None | 0.2 s |
| The same with `--receipt` | 0.11 s, and **0.34 s** in the slowest of 12 runs | 0.06 s, and **0.30 s** just before a seal | 0.2 s |
| From an empty `data` to `active` | 6.2, 5.8, 5.9 s | 5.9, 5.7, 5.8 s | 30 s |

After each start, a node reads all era proofs, which takes 1.3 to 1.4 s of one core for this chain. Proofs from genesis wait for that. When all 640 started together on 30 cores,
transfers were finalized, but a client without a checkpoint got no verified receipt for about 70 s.

`marrow-lab build-chain --transfers N --members 640 --accounts 10000000 --slot 40s`, then `marrow-lab measure-history`, on Zen 5 at cff4e35. Medians of three
alternating runs, in ms, without HTTP. RSS was 180 and 181 MB. The target is a growth of at most 50%.

| Stored transfers | Warm, 20 million | Warm, 200 million | Cold, 20 million | Cold, 200 million |
| --- | --- | --- | --- | --- |
| Checking a new ID | 0.0031 | 0.0041 | 0.26 | 0.22 |
| A receipt | 0.20 | 0.19 | 1.56 | 1.48 |
| A statement of the first day | 3.2 | 3.3 | 28 | 24 |
| A statement of the last day | 3.3 | 3.0 | 30 | 26 |
| An empty statement | 2.5 | 2.3 | 20 | 16 |
| A restart | 322 | 332 | 435 | 466 |
| Repairing one damaged byte | 0.070 | 0.080 | 3.2 | 3.4 |

[history-index.md](../docs/history-index.md) has the sizes and reads of the present index.

In `scenarios/long/pruning.toml`, an ordinary validator levels off at 500 MiB of memory and 1 GiB of disk, through 30 minutes at 20,000 transfers/s.
Its CPU time per transfer grew by **58%**, where the target is 10%. About 15% came when pruning began, and the rest while other work slowed the machine.

`scenarios/long/billion-ids.toml` runs 4,000 transfers/s on a chain with a billion earlier IDs. Each figure is of one run, with the index evicted from the page cache and
3,000 IOPS per ordinary node. A new chain's figure is in parentheses.

| Members | p99 | p99 with a site down | An ordinary node's CPU time per transfer |
| --- | --- | --- | --- |
| 640 | 2.41 s (2.80) | 2.34 s (2.59) | 25 µs (31) |
| 8 | 2.45 s (2.36) | 2.42 s (2.36) | **45 µs** (31) |

`go test ./internal/node -run TestArchivedFile -v -timeout 25m -archive-windows 26 -archive-window-blocks 64 -archive-rows 2000` runs two validators with an archive through 26 retention windows and
3.4 million transfers. Blocks stay at 11 to 12 MB and the index at 3 MB, plus 21 bytes per ID of the node's own member. Snapshots level off at 83 MB. An archive node keeps all
headers, proofs and votes: 2.7 kB per block.

## The vote index

`go test ./internal/storage/voteindex -run '^$' -bench 'History|SignatureCheck' -cpu 1 -benchtime 1x` on Zen 5 at c1218f3, ranges of three runs. A signature check
takes 2.0 ms for one signer and 2.5 to 3.1 ms for 640, and is not included.

| History | Indexing | Disk | Reopening | A vote for a new round | For an old round |
| --- | --- | --- | --- | --- | --- |
| A day: 55 million votes in 86,400 aggregates | 0.6 to 0.7 s | 31 MB | 7 to 14 ms | 0.3 to 0.4 µs | 3.4 to 4.2 µs |
| Ten days | 5.7 to 9.9 s | 307 MB | 55 to 64 ms | 0.3 to 0.4 µs | 4.4 to 5.4 µs |
| A day with four aggregates per link, as in a node | 2.3 to 2.9 s | 97 MB | 12 to 15 ms | 0.3 to 0.5 µs | 4.0 to 4.6 µs |
| 5 million single votes | 57 to 73 s | 2,082 MB | 555 to 595 ms | 0.6 to 0.7 µs | 4.1 to 5.3 µs |

## Payments and reads

A default devnet on the same machine as the command. The last two rows are of 469af79.

| Task | Result |
| --- | --- |
| `transfer --id`, `return`, or `pay` of one row or one pacs.008 payment, with 2 s slots | One slot: medians of 0.5 to 1.1 s, and at most 2.1 s in 12 runs each |
| `marrow pay`, 100,000 rows of CSV, on three cores with the node and 500 ms slots | 1.6 to 2.4 s for a new member, and 1.6 to 2.6 s after 10 million entries |
| The same with integers as IDs, on a network that was [upgraded](../docs/payment-files.md#files-of-earlier-releases) to version 5 | 5.3 to 7.3 s |
| 100,000 rows as a workbook | 4.8 to 5.4 s, 149 MB |
| The same as pain.001, with encrypted payment details | 4.9 to 6.8 s, 439 MB |
| The statement of those payments, with their details | 3.0 to 4.3 s |
| `marrow statement`, 40,000 entries scattered over 2,000 blocks, on four busy hyperthreads with the node | **4.7 to 7.0 s**, and 12 to 14 s if cold; the target is 2 s |
| `marrow statement`, 600,000 entries | 6.5 s as CSV and 13.2 s as camt.053; at most 39 MB |
| `marrow balance 'acme/*' --csv`, 120,000 accounts | 0.3 to 0.4 s |

## Cost of the fixes in protocol version 4

Ranges of three alternating runs on the idle machine, with version 4 at 44cb139.

| Command | Figure | 3c61a0d | Version 4 |
| --- | --- | --- | --- |
| `marrow-lab bench --validators 16 --rate 20000 --duration 15s` | CPU per transfer, µs | 11.4 to 14.0 | 11.2 to 12.5 |
| | p99, s | 2.12 to 2.66 | 2.13 to 2.14 |
| | Peak RSS, MB | 173 to 175 | 181 to 184 |
| `marrow-lab bench-api --node-cpus 0-1 --duration 10s --rate 8000` | CPU per request, µs | 165 to 187 | 186 to 212 |
| | p99, s | 2.53 to 3.02 | 2.48 to 3.20 |
| | Peak RSS, MiB | 700 to 872 | 870 to 893 |
| `marrow-lab bench-api --http1 --duration 10s --rate 4000`, with 20,000 descriptors; version 4 at 60d26eb | Failed requests of 56,000; none at half the rate | 2,607 to 16,951 | 2,211 to 6,917 |
| `marrow-lab bench --validators 640 --rate 4000 --duration 20s`, which lacks CPU time on 32 cores; version 4 at e26fa9a | Launch, s | 82 to 87 | 88 to 91 |
| | CPU per transfer, µs | 12.7 to 18.3 | 12.1 to 14.3 |
| | p99, s | 9.2 to 22.2 | 7.7 to 15.2 |
| | Longest gap, slots (limit 4) | 2.86, **5.64**, **6.55** | 1.90, 2.64, **5.28** |

These runs are too short for the [lookup of every ID in version 4](../docs/keepers.md#protocol-version-4), which starts 5.5 minutes after a network's first transaction. The next figures are
single runs on a machine that also ran other work.

| Task | 3c61a0d | Version 4 |
| --- | --- | --- |
| That lookup, per transfer and validator | None | About 3 µs of CPU |
| The ledger alone at 12,000/s, without and with entry counts: time per transfer; heap of 10 million accounts | 1.9 µs; 124 MB | 2.9 µs; 211 MB |
| `marrow statement` with a genesis: 100,000 transfers; 200 transfers in 200 blocks | 1.7 s; 0.1 s | 3.7 s; 1.2 s |
| Reading a workbook of 100,000 rows with one formula each | As without formulas, 3.4 s | 7.9 s |
| `marrow genesis export` of 992,000 discarded transfers | 7.2 s, 220 MB | 9.7 s, 288 MB |

After two thirds of the stake have rebooted, finality in version 4 also waits for every validator, and the check's deadline
starts once all are connected. These are single runs of `marrow-lab run scenarios/640/FILE` with version 4. The limit is 4 slots.

| File | Commit | Longest gap with a quorum, slots | With the outage, slots | Transfers without a receipt |
| --- | --- | --- | --- | --- |
| `bad-release.toml` | 1bb4666 | 1.15 | 1.15 | 0 |
| `exit-race.toml` | 1bb4666 | 1.09 | 12.1 | 0 |
| `failover-pairs.toml` | 1bb4666 | **4.59** | 4.59 | 0 |
| `fork.toml` | 1bb4666 | 2.15 | Halts | 20,363, after the halt |
| `mass-restore.toml` | 1bb4666 | 2.46 | 12.3 | 0 |
| `power-cut.toml` | 1bb4666 | **4.13** | 13.3 | 0 |
| `power-cut.toml`, on a crowded host | 53582a6 | **9.86** | 19.4 | **3,432** of 120,000, which the load generator could not send |

`power-cut.toml` and `failover-pairs.toml` **fail** their deadlines, without a safety violation. The latter also had a takeover of 10.2 s (limit 10). The crowded host withheld about 30% of the CPU time, and the other about 2%.
The check allows 8 s for dialing, where that of 3c61a0d allows 20. The p99 of `power-cut.toml` is **27.6** s ([before](#many-validators-on-one-machine): 23.3 to 24.0).

## Protocol version 5

`marrow-lab bench --validators 16 --members 16 --rate 20000 --duration 15s`, with `--counter-ids --any-node` for version 5, whose lab has other defaults.
Ranges of three runs on the idle machine with AVX2, alternating with version 5 at acbaab0b and 4e98c7bb. Version 5 costs about as much as version 4 at this size.

| Figure | 0af2854 | 5a69bec9 | Version 5, six runs |
| --- | --- | --- | --- |
| CPU per transfer, µs | 15.7 to 18.5 | 10.0 to 12.3 | 11.4 to 12.6 |
| p99, s | 2.13 to 2.38 | 2.10 to 2.25 | 2.08 to 2.14 |
| Peak RSS, MB | 146 to 156 | 163 to 165 | 179 to 187 |

With the lab's default load from 16 members, which has UUIDs and a request per member every 5 ms, version 5 takes 14.2 to 15.7 µs. [keepers.md](../docs/keepers.md) has the cost of attestations.

These are single runs of power cuts with version 5, on 32 cores that also ran other work. The limit on a gap with a connected quorum and a possible permit is 4 slots.
No run broke a safety promise, and every transfer got its receipt.

| File | Commit | Longest such gap, slots | With the outage, slots | p99, s |
| --- | --- | --- | --- | --- |
| `256/power-cut.toml` | 8cea41dc | 1.05 | 6.74 | 14.3 |
| `640/power-cut-with-absent.toml` | 3f0d7b08 | **4.15**, after a required wait of 1.95 | 15.9 | 50.9 |
| `640/power-cut-with-absent-persistent.toml` | 3f0d7b08 | **4.44** | 13.2 | 34.0 |

Both runs with 640 validators **fail** that deadline. In the second, four restarted validators were also `active` before they had caught up.
