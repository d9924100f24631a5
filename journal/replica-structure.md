# The replica's effect boundary

## Problem

The simulator must run the node's real order of fsync and send, and the node must overlap verification, execution and
disk work with a slot. Both need the same core.

## Options

These were compared on paper, not built.

- **Typed effects and events**, as in etcd's raft: each step returns what to persist and send. Every kind of
  background work then needs a request type, a result type, and a case in both drivers. The replica has dozens.
- **Goroutines with locks.** Shortest to write, but a seed would not reproduce a run.
- **Closures on FIFO lanes** (chosen). `Run(lane, work, done)` is the only way off the loop. A driver needs eight
  methods, and the simulator can delay a job or crash between its work and its completion.

Lane order carries the safety argument. Block writes, the watermark fsync and signing share one lane, so a signature
cannot precede the data behind it, and a query reply cannot overtake an earlier signature. The cost: the compiler
does not stop a job from touching loop state. The race detector on real nodes has to.

Consensus handlers only change state and call one `update`, which takes every step that is possible. Proposals,
permits, blocks and view proofs arrive in any order, and this avoids a case for each order.

## One path for blocks

A leader's block, a streamed one, a fetched one and a replayed one all go through `chain.assembly`, which derives the
header and compares it. They differ only in which signatures need no second check.

## Forwarding instead of reusing abandoned segments

The starting design had a new leader reuse the failed leader's segments. Ingress nodes keep every transaction until it
is final anyway, so they forward again in each view. That also covers a leader that censors, and needs no second path.

## Consensus as state machines

Closures suit lane jobs, but consensus had also used them for its own control flow. One `Engine` had 24 fields and 106 methods, a vote passed through three
stored closures and a message to itself, and three flags kept `update` from running inside itself. It could be tested only through the simulator.

The decisions are now in `safety`, `pacemaker`, `recovery` and `collector`, which have no `loop.Context`. Each method takes an event with the few facts that it
needs from the others, and returns a struct of actions. A list of typed actions, as in Algorand, would need a type and a case for each. A message that waits for
its proofs is kept as data. Handlers only change state and ask a `loop.Trigger` for one later pass, so nothing is re-entered.

Stored proofs are verified again at the start, so the verified types need no constructor that trusts its caller. That exposed a missing check within 1,200 seeds,
through a new assertion: the verification of timeouts did not compare eras, and had relied on its callers for that.

## The cost of the restructuring

`marrow-lab bench --validators 16 --rate 20000 --duration 15s`, alternating, on a 32-core VM that ran nothing else. Medians and ranges:

| Series | Commit | CPU µs per transfer | p99 in s |
| --- | --- | --- | --- |
| 5 runs each | 3314b55, before | 14.5 (10.5 to 15.8) | 2.43 (2.09 to 3.84) |
| | 3269ce1, after | 15.6 (10.7 to 16.4) | 2.39 (2.10 to 3.26) |
| 4 runs each | 3314b55, before | 12.6 (12.4 to 14.2) | 2.21 (2.17 to 2.24) |
| | 3269ce1, after | 13.2 (12.2 to 13.4) | 2.27 (2.16 to 2.32) |

The new medians are inside the old ranges, except the second p99. The VM waited for its host's CPUs in 15 of the 18 runs, and both figures rose with that wait,
so a difference of a few percent would not show. The other three runs took 12.3 and 10.5 µs before, and 10.7 after.

## One tick, one backoff, one quantile

The redesign of the data path had added timers, and each retry loop had its own formula.

| | 469af79 | bd64f84 | d54c735 |
| --- | --- | --- | --- |
| Timer call sites | 54 | 62 | 54 |
| Lines | 14,174 | 18,973 | 19,864 |

```sh
git grep -E '\.(After|RunEvery|RunBy|RunAt)\(' COMMIT -- internal/replica ':!*_test.go' ':!*test/*' | grep -vc Expiry.After
git grep -h '' COMMIT -- 'internal/replica/*.go' ':!*_test.go' ':!*test/*' | wc -l
```

`backoff.Policy` replaced twelve formulas, `quantile.Samples` three, and `loop.Trigger` three hand-written timers. The last three callbacks that were assigned
after construction became arguments. The random simulations log a fingerprint of every message and its time, and over 300 seeds it was the same before and after.

`Replica.handleTick` replaced the timers of seven components, and the frontier is checked when the tip changes instead of eight times per slot. That moves the
phases, so it changes the fingerprint; [resource-faults.md](resource-faults.md) has the two faults that this exposed.

At 6c5be7f there are 55 timer call sites. Eleven call sites fetch through the one resolver, where there were five separate loops. Only the comparison of stray votes still uses `loop.Call`
itself, since it asks every peer. Lines with a multiple or a fraction of the slot outside `tuning` fell from 55 to 13, and `tuning.Values` has about 180 values.
`resolver` has 17 direct tests, `peers` 28 and `tuning` 2.

The replica did not become shorter. `deadcode` finds no unreachable function, and every tuning value is read.
