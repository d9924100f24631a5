# Checks of the simulator that had been weakened

**Found by** a review of the tests' history. Each check is restored in a commit of its own.

| Check | Now | What it showed |
| --- | --- | --- |
| The links of sparse runs | 2 and 10 Mbit/s again, not four times that | 4 of 250 seeds failed, all by [one cause](vote-checks-filled-narrow-links.md). |
| `permanent_wait` | It fails unless no permit would be possible with every intact single host registered. It begins 2 slots after the last confirmation, and 8 after the faults. | Seed 303 had counted a wait as permanent at the instant in which a needed host started, and skipped all final checks. |
| `TestRestartOfAll` | One core and three seeds, at 7 s. `TestRestartOfAllMeetsItsTarget` has the scenario's validators, load and 6 s. | Four seeds have 4.4 to 6.3 s, so the second test is an expected failure. Transfers that return after the restart miss the first block, and wait for the next slot's end. |
| A reboot beside an unstated height | Also on tmpfs, with one confirmation inside the 4 slots | It passes. |
| `waits.go` | A transfer without keepers keeps its deadline. At the end, if all members have keepers, the pool of each active host that is not Byzantine must be empty once, by the expiry of a new transaction plus the timeout of convergence. That finds a transaction that is never removed. It does not find one that waits for its expiry or is dropped without an outcome, so expired and outdated transfers still have no deadline. | Seeds 1311 and 2115 failed a first version, and so did 279 with open payments: an archive node always had an attestation that waited for its interval. The whole pool of such a node is exempt in runs that prune. |
| `liveness.go` | The ticks of a required wait are subtracted from a deadline, and no longer restart it. | Seed 1213 was an older false alarm. A Byzantine host had ended the era in private, so the check looked up the leaders of its next four views in the wrong schedule. It now asks the correct hosts. |
| The client that signs again | Only if keepers were lacking within 12 slots of the expiry | |
| Optional view changes | At most 8 in a row, the former limit | It passes, with at most 7. |

Three exemptions stay.

- A transfer's clock still restarts when its keeper returns. The time before can have had no quorum, so subtracting would leave no time at all.
- A slow digest store still makes a host unhealthy. It is an injected fault like a slow link, and one write can outlast the deadline.
- After the budget, three of four views may still end early. The former rule ended none until finality, so after a long outage each failed leader cost its raised limits.

## The erased archive node of seed 1053117

The check was wrong. Of two archive nodes, one was gone and the other erased. The remaining validator kept only its member's IDs. It had pruned its lists, which a copy reads, and not yet
its tables, which made the check count it as a source. No disk had those lists, so no fix of the node is possible. `TestErasedArchiveNodeNeedsIDsOnlyWhileAPeerCanListThem` scripts both sides of that boundary.

## Seeds with the restored checks

No seed had a fork, a conflicting permit or a false penalty. A sweep that was stopped is listed only if a seed had failed by then.

| Test | Code | Seeds | Failing | `permanent_wait` |
| --- | --- | --- | --- | --- |
| Sparse faults | Before the fixes | 250 from 0 | 92, 107, 181, 199 | |
| `TestRandomFaults` | The first `permanent_wait` check | From 0, stopped | 303 | |
| Sparse faults | Paced vote checks | 250 from 0 | None | 5 |
| `TestRandomFaults` | The same | 500 from 160 | None | 15 |
| `TestRandomFailovers` | The same | 500 from 0, and from 500 until stopped | [533](standby-missed-the-proposal.md) | 97 of the 500 |
| `TestRandomFailovers` | 5a6e9b01, before a rebase | 2,000 from 1000 | None | 318 |
| `TestRandomFaults` | The same | 500 each from 1000 and 2000 | 1213, 1311, 2115 | 52 |
| Open payments; unequal hosts | Shortly before c7ccb4b0 | 200 each from 100 | 279; none | 8; 8 |
| `TestRandomFaults` | c7ccb4b0 | 300 each from 4000, 5000, 6000 and 7000 | None | 49 |
| `TestRandomFailovers` | c7ccb4b0 | The same | None | 189 |

The correction for seed 1213 has no script of its own. Seed 501093 of [the failover runs](failover-seeds.md) was not traced further.
