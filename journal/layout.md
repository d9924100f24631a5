# The layout of the code

**Problem.** Since 5a69bec9 the product had grown from 99,816 to 132,501 lines (Go, without tests and `internal/testing`). Several types had over 100 methods,
procedures were still inside commands, and some names had two meanings. A reader could not tell from a call which state it touched.

A change under `internal/replica` that claims no effect was checked with the simulator: 92 seeds in five modes must keep their message fingerprints.
They did for the split of the peer table and for the renames.

The product has about 134,800 lines afterwards, with the features that were added meanwhile. These changes did not shrink it.

## Large types

| Type | Methods before | After |
| --- | --- | --- |
| `peers.Table` and its router | 157 and 28 | 31. Thirteen components have 2 to 21 each, and `relay.Router` has 38. |
| `client.Client` | 177 | 106, of which 66 are the public API. It embeds three layers with 18 to 29: the pool of nodes, finality and entries. |
| `api.Server` | 137 | 48. Eight handler types have 4 to 16 each. |
| `history.Index`, `cli.app` | 132 and 139 in 5a69bec9 | 12 and 27, since earlier changes |

`peers.Table` keeps the process's own state and the connections. A call now names its component, as in `Peers.Timing.IsCongested()` or `Peers.Sites.IsSameSite(node)`.

| Option for the table | Verdict |
| --- | --- |
| Embed the components, so that no caller changes | Rejected. The method set stays the same, and a call does not show what it reads. |
| Named components that share the table | Chosen. A consumer with a narrow interface has a constructor such as `resolver.NewPeers`, which lists the components that it needs. |
| Components without a pointer to the table | Rejected. Probes need the timing, the timing needs the probe timeout, and health needs both. Interfaces would only hide that cycle. |
| `peers` imports `relay`, which gets an interface | Rejected. The interface would have about 25 methods, and roles, landmarks and presences would need a third package. |
| `relay` imports `peers`, and implements `peers.Routes` | Chosen. `peers.Record` exports the seven fields that the router uses. |

The split added 317 lines of types, constructors and comments. The components are still coupled through the table, so it clarifies ownership, and isolates nothing.
The API's handler types embed `*Server`, so one kind of resource can no longer call another's helpers. The client's layers embed each other, so none can call upwards.
The one exception, a probe that verifies a node's height, is a function field.

| Left whole | Methods | Reason |
| --- | --- | --- |
| `ledger.Registry`, `ledger.Execution` | 130, 101 | Each rule reads several parts of one state, which is copied and hashed as a whole. Only 31 of the registry's methods are exported. |
| `blockstore.Store` | 95 | It was being changed at the same time. |
| `enforcer.Enforcer` | 85 | Its state is in separate structs already, and their methods could follow. That was not attempted. |

## Commands

The procedure of `genesis repay` is now package `operator/repay`, and the export's reconciliation files are in `operator/successor`.
`cli` still does more than parse and print in three cases: the user's saved checkpoint and fork report, the proof of a proposal, and the proof of a refusal.
The last two need `ledger`, which the public `client` may not import, and all three have only commands as callers.

The move found a bug. `genesis repay` subtracted an account's reserved amount twice, once in a shared function and once in a loop of its own. While a hold was open, it waited for funds that it had.
The existing test only required that reserved funds stay unspent. `TestRepaySpendsAllFundsThatAreNotReserved` requires the converse.

## Dead and repeated code

The guess that much of the growth was dead or repeated was wrong. It is features: storage grew by 6,800 lines, the replica by 5,900, payments by 5,200, the ledger by 3,500 and the gateway by 3,000.

| Search | Found | Done |
| --- | --- | --- |
| `deadcode -test` | One function | Deleted |
| Every declaration by its uses, with `go/types`. `deadcode` takes an exported method as reachable by reflection. | Five methods, a field and the reason code `TM01`, which the manual listed and nothing sent. No unread tuning value. | Deleted |
| The same, for names that only tests use | The public client's API, and a few accessors and counters | Kept |
| Runs of five equal lines, without imports and declarations | 58 pairs, of which 56 are only alike in shape | The client's verification of a leading block time is one function now. The first lines of the two broadcast trees stay twice: they differ in who sends to the leader. |
| Code for programs before 5a69bec9 | Three fallbacks of the client | Deleted, see [old programs](old-programs.md) |

About 1,800 lines still exceed 120 columns. Wrapping them mechanically would have conflicted with every other change, and with many mutants.

## Names

| Before | After |
| --- | --- |
| `types.Share` | `Fraction` |
| `broadcast.Batch`, `batchpool.Batch` | `SignedBatch`, `PooledBatch` |
| `trust.Keeper`, `consensus.storage` | `CheckpointStore`, `durableState` |
| witness | confirmer for a batch, site target for a relay search |
| ask, blame, crowded, doctored, liar, room | query or request, fault, overloaded, tampered, Byzantine, capacity |

The candidates came from a list of all 4,000 word stems in the code. The layers were linted already. The rules now also cover `client/details`, and keep files and sockets out of `payment/identity`.

## The time of CI

All times are single runs on a busy machine.

| Change | Gain alone |
| --- | --- |
| A mutant's build gives all other tests of the package the blank name, so they are type-checked but not compiled. It also omits DWARF. | 539 to 453 s of CPU time for every twentieth mutant. The two were not measured apart. |
| `GOGC=400` for the compiler | 5% in one case. Not used. |
| Two ledger tests built 129,600 empty blocks for a delay of three days. They now set a delay of 4 blocks. | 15 s of CPU time to 0.1 s for one, which took 106 s under the race detector |
| The longest tests of `ledger`, `enforcer`, `mempool` and `blockstore` run in parallel | No CPU time. They took 86 to 193 s each under the race detector, one after the other. |

Two ledger tests edit the global rules, and failed when they ran in parallel. They stay sequential.

## Two failures on an overloaded machine

`TestEmptyNodeJoinsAChainWhoseValidatorsWereAllReplaced` had found [two livelocks of a slow host](backfill-discarded-slow-verifications.md).

`TestChangedFilesPayEachPaymentOnce` had panicked with "connection reset by peer" in its own read of the entries, whose client made one attempt. The server closes a new connection whose request it has not read within 10 s.
Pausing the test's process for 10.5 s at a time gave the same panic in one of three runs, and a dial timeout at that line in another. The reader now retries, as every client of the product does, and three of three such runs pass. No assertion changed.

## The manual

`guarantees.md` had three kinds of readers, and is now three pages. The formats of evidence left `slashing.md`, and the list of commands left `cli.md`. Scripts compared the pages with the code's routes, error codes, metrics,
query parameters, scenarios, packages and identifiers. They found four packages and one metric that were not listed.
