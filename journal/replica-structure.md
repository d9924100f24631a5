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
