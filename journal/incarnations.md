# Registered incarnations

## Problem

Version 4 inferred a process's right to sign from queries, file times, waits and probes. Second hosts with a third of the stake forked the ledger, and so did
unused founders' homes. After a common reboot, one absent validator stopped finality with 99.67% of the stake connected. Each fix had exposed another case,
until the recovery's input had 23 fields. Version 5 lets the ledger say which process of a key may approve. [fencing-verification.md](fencing-verification.md) has the
model, the simulator's checks and what they found. This entry has the choices of the implementation.

## The risk: 95% of 640 validators in one view

A mass-restart permit needs nearly every running validator twice in one view, for J and for F. The simulator ran 640 validators with stakes 100 times apart,
10 ms of latency, and 3% of the stake down. It has no CPU or bandwidth limit in these tests, so they measure the protocol's rounds and waits only. Each is one run.

| Case | From the start of the processes to the next final block | Real time |
| --- | --- | --- |
| The 200 largest lose power, and half of them are restored | 2.01 s, with a mass-restart permit | 338 s |
| All lose power, and one operator confirms | 0.89 s | 264 s |

    go test ./internal/testing/sim -run 'TestPowerCutOf' -power-cut-validators 640 -v

The limit is 8 s. Three things were built for this case, and none was measured alone:

- A collector asks all validators at once under a candidate list. Otherwise it defers the smallest fifth of the stake, which this permit needs.
- A leader that can complete no permit stays silent, and the others give it a slot without suspending it or raising their limits. Ordinary timeouts would grow to 8 times
  during a wait for an operator, and the first possible view would then come late. Timing out at once would change views at the network's speed.
- The leader chooses the kind and the list when it seals, so a validator that connects during the slot still counts.

The first attempt at these numbers ran for 34 minutes and never ended. The checker's search for a quorum was exponential, and the replica was not at fault.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| How long is a request valid? | 32 blocks from the signer's finalized height, while the entry is unchanged. | One era, as designed: when 200 machines boot one after another, each block ends an era and would void all other requests. A wall-clock expiry fails after a halt and with a wrong clock. No expiry lets a Byzantine leader hoard requests of ended processes. |
| How does it reach a block? | In a notice to all peers, and then in the leader's prologue. | The mempool: it needs a disseminator, congestion windows and ID checks, and forwards nothing while a third of the stake recovers. |
| Which writes need a swap? | Those that change a watermark or the identity. | Every write: timeouts and stored proofs would wait for a remote store, and no safety rests on them. |
| What is in a digest? | The watermarks and a random nonce. | The record's hash alone: two copies that sign the same link would write the same digest, and both keep the ID. |
| A store stops answering. | The incarnation is suspended, and resumes if the store still has its digest. | A new ID for good, as designed: a database that boots more slowly than its node would lose every incarnation in a power cut, which is the case that it exists for. |
| A configuration gains a store. | The ID moves, and the earlier entry is deleted. | A new ID: operators who follow the guide together would lose over half of the stake. |
| How do peers learn of incarnations? | A new message kind. | Fields in the presence: a lagging node of the previous release would disconnect before it could learn of the upgrade. |
| Two hosts of a key cannot reach each other. | Leaders register only the instance that they prefer, and an omitted candidate stops leading. | Keeping the `duplicate` answers. |

## Eras that change nothing

Each reboot ends an era, and a checkpoint refused every receipt of an earlier era. So one reboot anywhere voided all saved receipts for a newer checkpoint.

The short fix accepts any header with the checkpoint's turnover under its validators. It breaks claim 4: a quorum could sign a block at a height at which other keys voted,
and no two of its votes would conflict. A checkpoint therefore names the header after which its set began, and the verifier starts there. That costs one further step
in `/v1/steps`, and one header in the file. A node's own checkpoint file takes that header from the file that it replaces, so it needs no old block.

## What remains of version 4

A version 4 network must be no less safe until it upgrades, so only rules that added liveness were deleted: the path on which replies of all validators end a query, with its file times,
launch marker, block-time lead and `confirm-latest`; the current state of joining validators and of interrupted primaries; and most of the pacemaker's rules on skipped views.
Those cases now wait for `confirm-intact`. The rest is 1,260 lines in package `recovery`, and three small files that name it.

The design estimated 600 new lines against 1,900 deleted. Consensus, the peers' table and the signer have instead grown by about 1,700 lines, and will be about even once that package is gone.
The estimate left out store failures, catching up, and the report of a wait.

## 640 real processes

One run each of `640/power-cut-with-absent.toml` and its persistent form, on 32 cores with a load average of up to 226, missed the limit of 4 slots after the total reboot: 4.15 and 4.44.
The cut of the 200 largest stayed within it in both. The load generator itself lagged by up to 7.9 s, so these deadlines decide nothing, and neither gap was traced.

The second run also showed that four validators with intact disks were `active` 52 blocks behind. A registered process stops waiting for a quorum after one slot, as after a pause, and on crowded cores
it probably had no peer by then. Its reads are `behind` by the age of its block, so no answer was wrong.

That exemption is gone, and every start needs the heights of a quorum. It had added no liveness, since each row of the liveness table needs a connected quorum anyway. No test depended on it.
The alternative, to return to `recovering` on a proof of later blocks, would have left the same wrong state on a node without peers.

## Where the time goes after a power cut

Both scenarios ran with 128 real processes on 6 cores, which is as crowded as 640 on 32, with debug logs. Each figure is one run.

| Build | Stores | Longest gap with a quorum | After the total cut |
| --- | --- | --- | --- |
| dd5dcd45, full mesh | tmpfs | 1.08 slots | 3.4 s until all have started, 0.6 s until the confirmation, 1.2 s for its block |
| Sparse mesh | tmpfs | 1.12 slots | 3.5 s, 0.8 s and 1.0 s |
| Sparse mesh | Persistent | 1.05 slots | 3.4 s, 0.5 s to skip a destroyed leader, and about 1.2 s for the block |

No view waited for a timer. A leader that is down or still syncing is skipped as soon as a quorum runs, and the empty first view of the new era takes 0.2 s. So this size does not reproduce the two misses at 640, and
what grows faster than the processes is the full mesh's handshakes. That is an inference. One avoidable wait does depend on the load: the slot for a leader without a possible permit was scaled like the other limits,
and a node's own lag triples those. [Two seeds](fencing-seeds.md) showed it at 8 s and 12 s. It now grows only with the limit on silence, which is a quarter of it.

With 68 real validators on 4 cores, `640/failover-pairs.toml` and `640/second-hosts.toml` passed once each with shortened faults. The longest of 15 takeovers took 6.2 s. Cold second hosts of 60% of the stake caused
no fork and no penalty, and took over within 3.6 s.

## Catching up by an estimate

Without a full mesh, a process estimates from about 48 neighbors whether a quorum has its height. The simulator's case of persistent stores, with 70% of 640 validators back, then took 7.3 s for the 200 largest and over 8 s for all.
At 128 and 200 validators it took 1 to 2 s. Eight of 576 processes had large neighbors among the destroyed, estimated 47%, and did not vote. Registered stake was 49.5% without them.
The lesson: when a permit needs nearly everyone, a test that errs for 1% of the nodes fails every time.

| Option | Verdict |
| --- | --- |
| Exempt registered processes again | Restored ones are needed too. |
| Accept a third | A site that is cut off holds about a third, so its restarted nodes would be `active` half of the time. |
| Such a process dials all validators | During a slow common start every process is in that state. |
| The leader vouches for its exact count | A new message, which one Byzantine leader could abuse. |
| **Accept a third once a later view ends by timeouts** | A cut-off minority cannot produce a timeout certificate. No new message or dial. |
| **Leave out neighbors that are larger than every unobserved validator** | A waiting node dials the largest first, which had hardly changed its estimate. |

The last two were measured only together. The two cases at 640 now take 1.1 s each, and the trace shows the eight voting from the first view change on. In 18 clusters of 48 to 96 validators with 6 to 12 neighbors, the mean time to finality fell from 2.2 to 1.6 s, and the worst stayed at 6.8 s.
