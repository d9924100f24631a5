# Random seeds under version 5: their cost and their finds

The goal is 100,000 seeds of `TestRandomFaults` without a violation. [The first 27,600](fencing-verification.md#seeds) left three finds open, and took 1.3 core-seconds each.

## The cost of a seed

The guess was files, fsyncs or set-up. All files are in memory already, and all starts of replicas take 3%. A seed is about 55,000 events, 900,000 allocations and 200 MB, and its profile is flat.

| Part of 100 seeds | Share |
| --- | --- |
| Allocation, spread over everything | 22% |
| Ed25519 | 13% |
| The history index's flushes, merges and scrubs | 12% |
| The consensus engine's steps | 12% |
| Copies in the memory file system, with backups | 6% |
| The scheduler's heap | 4% |

| Attempt | Gain | Kept |
| --- | --- | --- |
| A table writer's buffer that grows, a heap without interfaces, and no allocation in `IsRegistered` | 20 seeds took 7.5, 9.1 and 9.2 core-seconds, against 9.6, 9.4 and 9.1, alternately: about 8%, within the noise. The messages are the same. | Yes |
| Profile-guided optimization | None beyond that: 8.1, 9.2 and 8.6 | No: each build would need a profile. |
| `GOGC` of 200, 400 and 2,000, a fixed heap of 300 MB, and `MADV_FREE` | From 16% slower to 7% faster than 800, one run each | No |
| Huge pages for the heap | 12% slower, one run | No |
| A stand-in or a shared cache for Ed25519 | At most 13%; not built | It needs a hook in the product's verifier. |

So a seed did not become several times cheaper, and it cannot without replacing the storage or the ingress, in which seeds keep finding bugs. The machine matters more: the same seeds took 0.45 core-seconds
when it was quiet and 1.1 when it was busy. 100,000 seeds need 12 to 30 core-hours.

A later profile was as flat: allocation 18%, Ed25519 17%. What did help was to pin one single-threaded process to each core. At idle priority, the kernel had left 15% of the machine idle while 26 of them waited.

The whole package once grew to 22 GB, because `GOGC=800` also multiplies the live data of parallel scripts. Its tests now have a soft limit of 10 GiB.

## The three open finds

| Find | Wrong | Fix |
| --- | --- | --- |
| After four failed views, leaders alternate with a mass restart, which a silent Byzantine candidate fails. | The system | The thresholds of a majority also complete a mass restart. The safety argument uses only thresholds, never the name of the kind. Leaders now alternate only if marked standbys, which do not sign it, are present. |
| After a full turnover, a validator does not copy old IDs that a third of the stake has. | The check | A node that is no archive node copies its member's IDs only from a majority of the archive nodes, as documented, and a turnover can stop those. The two seeds were lost, and a search of about 900 core-seconds found no other. A script reproduces that false alarm, so this is the likely cause. |
| `TestRandomForks` expects a report after both hosts of one branch were restored. | The check | It needs a report while two correct hosts have finalized conflicting blocks since their last restores, or any has halted. A script tests both sides of that boundary. |

## Later finds

Seeds now send secondary IDs, and check that exactly the settled transfers use them. No seed had a fork, a conflicting permit, a false penalty or a payment that applied twice.

| Commit | Seed | Missed | Wrong | Cause and fix |
| --- | --- | --- | --- | --- |
| dd5dcd45 | 101003 | A transfer is refused | The system | Transfers that were pending at the upgrade filled the quota until they expired. The pool drops them. |
| dd5dcd45, 6430e819 | 103757, 110745 | 4 slots | The system | Validators joined a view whose leader had given up, and waited 8 s and 12 s for it, because an outage had scaled the wait for a permit. |
| 6430e819 | 110558 | 4 slots | The system | The first of the three open finds. |
| 8d08e727 | 113802 | 4 slots | The system | Silent Byzantine validators failed two ordinary views beside a connected candidate. Leaders now propose a majority permit after one. Always proposing it would let one false candidate make every collector ask all validators. |
| 8d08e727 | 112861 | A transfer is refused | The check | It forgot a pending transfer when its keeper was only stopped. |
| 8d08e727 | 114113 | 4 slots | The check | Power failed 0.8 ms after a restored node had registered, so it kept its rollback marker and refused a confirmation that the check counted. |
| 9d979830 | 115010 | A transfer's wait | The check | A false confirmation counted from the start of the run. |
| A branch | 6130 | Catching up | The check | A standby counted as connected to its own key while it was cut off from the primary. |
| A branch | 500770 | Catching up | The check | A slow store charged its delay when a job was queued, so a lane stayed blocked for 98 s after the fault had ended. |
| 2649bbe7 | 300074 | 4 slots | Version 4 | Its recovery skipped two views, at limits that an outage had raised. It stays, as part of the known issue on late finality. |
| 10d0be05 | 131215 | 4 slots | The system | The only holder of a permit had approved F, and then had a damaged block journal. Half of the stake rebooted, so a mass restart needed that validator, and it refused each proposal for its lower source. With the later faults removed, no permit formed for 15 s, until two operators confirmed, so the stall may be unbounded. The others had [its block only on their disks](permit-without-its-block.md), and now serve it. |
| c5230ec8 | 1002885 | A transfer is refused | The system | Transactions that waited for a keeper exceeded a congested node's limit by themselves, so it refused all other members. They now count only toward the maximum. |
| c5230ec8 | 1008511, with open payments | Convergence | The check | In a required wait, a Byzantine leader finalized its own blocks, and omitted the registration. Each ended the wait before the simulated operator reacted. Operators now count those waits as one. |
| 48f4e1fd | 1011862 | 4 slots | The system; open | After a halt, two Byzantine candidates failed a mass restart, and the view changes waited for the leader, whose limits the halt had raised. Finality took 4.6 slots. This is the known issue on short halts. |
| f2024a92 | 1014024 | 4 slots | Version 4; open | After a restart of all, both instances of a leader proposed, and the view lasted until raised limits. It is the same known issue. |
| 76f97824 | 1022980 | A rollback marker on an intact disk | The check | The first write of an entry timed out, and was applied after the store had been emptied. No process can tell that older digest from a newer one. It costs a new incarnation, and `--despite-rollback` for a confirmation. |
| f86947c4 | 1034407 | Convergence | The check | A member's only keeper was Byzantine for five minutes. Its requests expired, and the simulated client signed again only after a jump of the clocks. |
| f86947c4 | 1034943 | 4 slots | The system | A validator ignored the Byzantine collector of a view's timeouts, and so had the next proposal for 2.7 s without its view. It now asks that leader for the proof. |
| f514a5ce | 1039741 | A transfer's 6.5 slots | The system; open | On links of 2 Mbit/s, correct nodes sent 50 to 95 kB/s each of checks for a flood of stray votes. Late probes added relays and failed views, and the transfer took 6.6 slots or more. The checks pause only while a block is overdue. |
| 3a15455e | 1045941 | A transfer's 6.5 slots | The system; open | Again many checks of stray votes and envelopes, and blocks that took up to three slots. Its links were not examined. |
| 3a15455e | 1045439 | 4 slots | The system; open | A relay delivered a candidate's earlier notice 1 ms after the direct one with its confirmation. The leader counted it as a candidate, and skipped three views in a row. Ignoring the relayed notices of a connected instance makes the seed pass. |
| 3a15455e | 1053117 | Convergence | Probably the check; open | After a turnover, one of two archive nodes was gone and the other erased. It never got the IDs of three pruned blocks from a validator with a third of the stake. The manual promises that only in version 4. |
| 3a15455e | 1057517, with resource faults | A correct leader's view | The system; open | A flood of batches made the leader seem to omit some. This is the documented lost view. |
| b570dc26 | 1061916 | A transfer's 6.5 slots | The system; open | A flood of stray votes and many envelopes, like 1039741. Its links were not examined. |
| b570dc26 | 1061149 | 4 slots | The system; open | Beside two Byzantine pairs and a flood, messages took over a second. Three validators had a permit that the leader lacked, and refused its next proposal. |
| b570dc26 | 1068458 | 4 slots | Version 4; open | Beside a flood, its recovery needed a validator that was six blocks behind. |
| b570dc26 | 1064428 | Catching up | The system; open | The pending registration of a second host's ended incarnation replaced the primary for the second time. The primary then waited its 16 blocks, with that host as its standby. The key had no registered process for 34 s, while the others finalized. |

The eleven seeds that this table calls open have since been traced:

| Seeds | Result |
| --- | --- |
| 1039741, 1045941, 1061149, 1061916, 1068458 | Fixed: [vote checks filled narrow links](vote-checks-filled-narrow-links.md). |
| 1011862, 1014024 | Fixed: a short halt no longer raises the limits. |
| 1045439 | Fixed: [a late relayed notice](late-relayed-notice.md). |
| 1064428 | Fixed: [a replaced primary's delay](displaced-primary-beside-its-standby.md). |
| 1053117 | [The check was wrong](restored-simulator-checks.md#the-erased-archive-node-of-seed-1053117). |
| 1057517 | Open: the documented view that withheld batches can cost. `TestWindowOfPaddedBatchesCostsNoView` is the expected failure of that limit. |

## Seeds that ran

| Commit | Seeds between | Ran | Failed |
| --- | --- | --- | --- |
| 6430e819 | 110000 and 112399 | 2,400 | 2 |
| 8d08e727 | 112400 and 114799 | 2,400 | 3 |
| 9d979830 | 114800 and 117199 | 2,400 | 1 |
| ac7e1104 | 117200 and 119599 | 2,400 | 0 |
| 22a503a5 | 119600 and 121999 | 2,400 | 0 |
| 2eccd6f8 | 122000 and 124399 | 2,400 | 0 |
| a0ae5c96 | 124400 and 126799 | 2,400 | 0 |
| 589fb3ea | 126800 and 129199 | 2,400 | 0 |
| 10d0be05 | 129200 and 131599 | 2,400 | 1 |
| c713c5ee | 131600 and 133674 | 1,975 | 0 |

That is 23,575 seeds on changing builds, and not the 100,000 of one build that the goal needs. The runs had only the cores that other work left idle. A further run on dd5dcd45 from 100000 was stopped after
over 3,700 seeds. `TestRandomForks` passed 800 seeds from 2000, none of which needed the new exemption, and `TestRandomSparseFaults` 200 from 3000.

Later runs took fresh seeds from 1000000 up, in shards of 100, again on idle CPU time only. Failed seeds are in parentheses, and each is in the table of finds.
None had a fork, a conflicting permit, a false penalty or a payment that applied twice. **No build has reached 100,000 seeds, and the last one is not free of missed deadlines.**

| Commit | `TestRandomFaults` | Open payments | Sparse faults | Resource faults | Forks |
| --- | --- | --- | --- | --- | --- |
| c5230ec8 | 9,600 (1) | 300 (1) | 125 | 300 | 300 |
| 48f4e1fd | 1,800 (1) | 100 | 25 |  |  |
| f2024a92 | 6,900 (1) | 200 | 100 | 200 | 200 |
| 76f97824 | 4,200 (1) | 100 | 75 | 200 | 100 |
| d42fdcdf | 4,200 | 100 | 50 | 100 | 200 |
| f86947c4 | 5,700 (2) | 200 | 75 | 100 | 100 |
| f514a5ce, before a rebase | 700 |  | 25 | 100 |  |
| f514a5ce | 2,300 (1) |  | 25 |  | 100 |
| bdb38dcc | 1,500 | 100 | 25 | 100 |  |
| 65b45c6a | 2,200 | 100 | 25 |  | 100 |
| 3a15455e | 13,800 (3) | 300 | 200 | 400 (1) | 400 |
| b570dc26 | 9,200 (4) | 300 | 125 | 300 | 300 |
| ef9dd7be | 17,200 | 500 | 225 | 500 | 500 |
| **The last three, which have the same simulated code** | 40,200 (7) | 1,100 | 550 | 1,200 (1) | 1,200 |
| **All** | 79,300 (14) | 2,300 (1) | 1,100 | 2,300 (1) | 2,300 |

Every variant of the design is a mutant in `fencing.toml`. All its mutants failed their tests again at edffff16.

## A burst test that depends on its seed

`TestBurstOnFullLinksKeepsGoodputAndFinality` needs 8,500 settled transfers per second. At 4c310285, seeds 0 to 19 had 7,534 to 11,363, and seven missed that. In those, the links were idle from the eighth second on:
blocks were final after 170 ms, and stayed at 1,500 to 2,800 items of a possible 5,500 while refused clients retried. The [allowance for retries](overload-delay.md) holds them there, so the result depends on how much
the first four seconds have admitted. The test and its seed are unchanged.
