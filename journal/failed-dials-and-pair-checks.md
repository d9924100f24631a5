# Failed dials and the checks of pairs prolonged an overload

**Found by** `scenarios/640/failover-pairs.toml`, `partitions.toml` and `second-hosts.toml`, which missed their deadlines on 32 idle cores. On separate machines, a site's failure caused 40,000 failed dials per 10 s.

## Where the time went

Copies with 320 validators and 3 s slots on 8 cores show the same failures. They are 60% busy without a fault. Each node logged its dials and messages, and `perf` sampled all cores.

| Work | While | Amount |
| --- | --- | --- |
| Failed dials | 25 primaries are killed | 9 per node and second, for as long as the fault lasts. They take 4.6% of the machine in the nodes, and 5% in the lab's proxies. |
| The dialer's passes over all addresses, with a lock and a search for each | The same | 3.7% |
| Probes of pairs | The hosts of 25 pairs are cut from each other | 11,000 presences per 2 s instead of 3,000. Each peer probed each pair once per slot, and again for each notice. |
| Closed connections | Pairs change their roles on a busy host | Up to 77 per 2 s to running instances, each with a later handshake |
| Takeovers without need | The non-transitive partition | Two eras ended, because six random relays missed one of 25 primaries. |
| Clients' probes | A stall | 12% in the clients, and about 5% in the nodes |

A takeover from a paused primary waited for five probe timeouts of the standby and one of the leader. A probe timeout is six round trips, so it grew from 0.5 s to 1.5 s or more with the load that the fault caused.

## Fixes

| Rule | Test |
| --- | --- |
| All retries of dials share one budget, whose rate falls with the number of connected peers. An address that is connected again earns four retries, so they multiply after a partition. That replaces two free retries per address, and 3 s of unlimited ones after any recovery. | `TestRetryRateFallsWithThePeerCount`, `TestReturnOfOneNodeCausesFewRetries` |
| A silent instance of a pair is suspended, and its connection stays open for 4 slots. An answer restores it without a handshake. | `TestSlowInstanceKeepsItsConnectionAndIsPreferredAgain` |
| Only the next leaders probe pairs in each slot, and they do so before a standby asks. Other nodes probe once in 4 slots, and only if the other instance can vote. An open probe counts from when it was sent. | `TestOnlyLeadersProbeAPairForEachCheck`, `TestLeaderThatHasProbedAPairNeedsNoFurtherTimeout` |
| A standby's probe timeout for its primary is at most 0.5 s, or a quarter slot. Leaders still decide on the takeover. | `TestCongestionDoesNotDelayTheVerdictOnTheOwnInstance` |
| Probes of a replaced primary use the relay that last worked, and prefer active relays. The next era's first leaders send them too. | `TestProbesOfAnActiveInstanceKeepTheirOnlyWorkingRelay` |
| A standby tells only its partner that it is slow. | `TestStandbyTellsOnlyItsPartnerThatItIsSlow` |
| In a stall, a client probes less often while its node's statuses queue. | `TestStalledProbesSlowDownWhileStatusesQueue` |
| A node that has the proof of later blocks does not widen its mesh while its height rises. | None; it was seen in the counts of handshakes of cold second hosts. |

The changes were timed together. An [earlier attempt](short-of-cpu-time.md#far-below-a-core-the-network-does-nearly-halt) let only leaders probe pairs, and the other nodes then kept a silent instance and searched for relays. Here any open probe ends that.

## Results

`scenarios/640/failover-pairs.toml` on 32 idle EPYC cores, in three alternating runs:

| Figure | b1fb6329 | a3459e21 |
| --- | --- | --- |
| Passed | **0 of 3** | 3 of 3 |
| Longest takeover, s (limit 10) | **15.1, 11.7, 13.2** | 9.1, 6.1, 7.0 |
| Longest gap, slots (limit 4) | 2.31, 2.79, 2.53 | 2.77, 3.06, 2.89 |
| Missed slots | 13, 10, 5 | 2, 1, 3 |
| p99, s | 14.2, 10.6, 8.1 | 7.3, 7.2, 9.2 |
| CPU time of the run, s | 4,580, 4,212, 4,171 | 3,969, 3,999, 3,995 |

The longest gap is about 0.4 slots longer, which was not traced.

An earlier draft ran once beside 8f24bc61. It lacked the sixth and the last rule, probed pairs also for a syncing instance, and had a standby's timeout of 0.625 s and twice the rate of retries.

| File | 8f24bc61 | The draft |
| --- | --- | --- |
| `failover-pairs`: longest gap, slots (limit 4); takeover, s (limit 10) | **5.23**; 9.0 | 1.93; **11.1** |
| Missed slots; p99, s | 13; 13.9 | 2; 9.9 |
| `partitions` | **Saturated from 60 s on, and stopped after 290 s** | One gap of **5.55** slots, at the end of the split without a quorum. Every transfer has its receipt. |
| `second-hosts` | **Saturated, and stopped after 290 s** | **The same** |

At a3459e21, the scaled copies of `partitions` and `second-hosts` **still fail**, with gaps of 13.8 and 8.2 slots and transfers without a receipt. They are harsher than the originals: their partitions last 1.5 times as long,
so more connections time out, and clients retry 1.5 times as often per slot. `640/power-cut.toml` has not run with the budget of retries.

## Costs

- A node with 160 or more peers retries one failed address per 2 s, and an urgent one every 8 s. A hub that returns and does not lead therefore regains its connections more slowly.
- A standby on a starved host requests its registration sooner without need.
- In a stall of an overloaded network, a client can take 4 s instead of 1 s to notice that its node has been cut off.

## Open

The network is still metastable once the machine is saturated. These parts of the stalls remain:

- The retries of submissions take 8% in the clients, and about 5% in the nodes.
- Nodes lose bundles, and suspend different disseminators. So 500 transfers/s become 10 to 15 batches per second, each of which goes to every validator. Repairs follow, with up to 25,000 offers per second among 383 nodes.
- At the end of a partition, each cold second host connects to most nodes, sends them two or three changes of its role and its notices, and replays the missed blocks. That saturated the scaled copy of `second-hosts` for 20 s.
