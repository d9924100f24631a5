# Checks of the lab that had been weakened

**Found by** an audit of the tests that changed between 5a69bec9 and 6412435f.

| Check | It had | It has | Test |
| --- | --- | --- | --- |
| `long/erased-stake.toml`, `long/old-backups.toml` | Twice the deadline of finality, and 15 minutes more for each wait | The limits of all other scenarios | |
| `wan/lagging-node.toml` | Only a workload that passed | `lagging-node-peak.toml`, the one that had failed | |
| Refused proofs with `expect_fork` | Two error texts, ignored from the start | Typed errors, each after a reported fork that its node has reached | `TestTamperedHistoryFails` |
| Receipts of an unproven era | A count | An observed fork, and at most two blocks per height from the fork on | The same |
| `wrong_format` | A pass if the genesis precedes version 5 | A pass within 16 slots of the upgrade | `TestWrongFormatPassesOnlyNearTheUpgrade` |
| `TestFullLinkIsDiagnosed` | Four times the link and the load | 50 kB/s, and four payers | |
| The record check's returns | A pass for a return that a lie shows as a payment | No excuse, after [a fix](unproven-denials-were-final.md) | |
| Skipped tests | No trace in CI | A list, and a failure for any reason that CI can remove | `TestEachSkipIsRecorded` |

`old-backups.toml` fails again. In one run on crowded cores, finality stayed for 7.5 slots, 239,000 of 3,112,000 transfers got no receipt, and node 0 was not ready after the final minute.
`erased-stake.toml` and `lagging-node-peak.toml` were not run for this change. `fork.toml` passed four of four runs, none of which had a refused proof.

A reviewer who had not written the fork checks read them, and found both stricter than before. They count the blocks of each height, and do not chain them by parent hashes.
The checker does not know which branch a client follows, so it cannot require that a refused node is on the other one. A refusal in a stream names no node.

The load still sends to each member's own node by default. With `any_node`, `partitions`, `failover-pairs`, `power-cut-persistent` and `offenders` passed one run each.

The vectors lack four schemas, whose terms of use were not checked, so they are not in the repository. CI checks only the syntax of those messages, and lists the skips.
With the ISO schemas of camt.029, camt.052 and camt.056 added by hand, the tests of package `iso20022` passed.
