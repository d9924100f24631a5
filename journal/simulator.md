# The simulator

## Problem

The protocol's safety rests on orderings that real processes almost never produce: a crash between a write and its fsync, a restore a
millisecond after a permit, a leader that tells one validator. The rules had been checked in an abstract model, and the code only on
networks without faults.

## Design

`internal/testing/sim` drives `replica.Replica` through `loop.Env`, on one goroutine and in virtual time.

| Part | Model |
| --- | --- |
| Lanes | A job's work and its completion are separate events, so everything else can run between them. |
| Network | Connections deliver in order per priority, and lose messages only by closing. A partition is silent and buffers for 20 s. |
| Disk | `vfs.NewCrashableMem` behind `errorfs`. Each send, write and fsync is a point at which the process can die. |
| Power loss | Synced data survives, with none, half or nine tenths of the unsynced sectors. |
| Byzantine validators | A real replica follows the chain, and an adversary edits its messages and leads its views. The adversary may aggregate any signature that exists, even one that was never sent. |

Three choices make the checks stricter than an outside observer's:

- A link counts as permitted once a quorum of approvals exists anywhere, with every Byzantine key assumed to sign. Claim 1 is checked on
  those links, so a test need not get a leader to assemble the bad permit.
- The deadlines are checked during the faults, for any quorum whose members are pairwise connected. The clock stops for up to two slots per
  view with a Byzantine leader, since the draw can give any number of those in a row.
- Each host that is connected to a quorum must catch up and reach its role in 12 slots.

A run has 1 to 7 genesis validators, up to 10 hosts, and 14 to 132 slots of faults. It enables a random subset of the fault kinds. The fault
budget uses each key's lowest and highest stake over all eras that the submitted operations could give.

Ed25519 stays real. Checking the leader's segments and proposals is 27% of the CPU time, and a seed costs 0.22 s.

## Bugs

Each has a scripted regression test that failed before its fix. None was a conflicting vote or a fork.

| Commit | Bug | Found by |
| --- | --- | --- |
| 71319c9 | Relays passed on a proposal before verifying its source, so a Byzantine leader could make correct validators ignore each other. | Review. With that attack added, 17 of 1,500 seeds showed it and 2 of them stalled. |
| fca33e4 | Eight peers that repeated a leader's request displaced the leader from the reply's recipients. | Review |
| 187e585 | An instance with some early replies and some `duplicate` answers became neither active nor a standby. | Review, after a stuck instance in `scenarios/fork.toml`. That run left no history, so the cause there is not confirmed. |
| f7b7a4d | A sealed stream did not resume when its parent arrived. | Review |
| 5d0604f | Installing a snapshot of a held block dropped the permits of its descendants. | Review |
| a26eb2e | A certified block was fetched only from the proof's sender. | Review |
| b86e42c | A replier that later became active was never asked again, so a query could stay incomplete for good. | 1 of 4,000 seeds |
| 439f728 | A validator that answered each nonce first, as a new instance, restarted the second query forever. | Review, prompted by that seed |
| 97c8b4c | A leader that collected one link twice discarded the first votes before the slasher saw them. | The scripts under 35 other leader orders |

### Timeouts under stalling leaders

The limits grew by half after each slow leader and fell by 15% per finalized block. With 30% of the stake stalling, growth wins
(0.3 ln 1.5 > 0.7 ln(1/0.85)), and the limits drift to their maximum. The table counts the gaps between 5,000 finalized blocks that exceed 4 and 8
slots, and gives the longest in slots (`go test ./internal/replica/consensus -run '^$' -bench FinalityGaps -benchtime 5000x`).

| Rule | One key with 30% | Three keys with 10% each |
| --- | --- | --- |
| Before 3cd8c0d | 180, 23, 23.2 | 194, 17, 15.8 |
| A leader raises the limits once per stall | 29, 2, 9.4 | 130, 11, 16.2 |
| A view that needed no backoff halves it | 16, 2, 17.8 | 7, 2, 13.0 |
| Both (chosen) | 2, 0, 6.7 | 7, 0, 6.9 |

On three slow networks that need the backoff, the two changes moved the time for ten blocks by at most 2.2 s of about 50.

## Results

At 8df74d1:

| Mode | Seeds | Blocks | Violations | Other |
| --- | --- | --- | --- | --- |
| Within the preconditions | 2,000 | 61,708 | 0 | Finality took over 4 slots twice. None of 538 offenses took over 6. 18 seeds ended in the head-count wait. |
| A third or more faulty | 600 | 13,842 | 0 | 255 forks. Every correct host halted with a valid report that named only offenders. |

Shortly before, 6,000 other seeds passed with 183,161 blocks, 15,464 restores, 10,366 crashes between effects, 7,128 eras and 924 snapshot
syncs. Finality took over 4 slots 14 times. [permits-and-recovery.md](permits-and-recovery.md) shows which mistakes random seeds detect.

## Wrong guesses

- `CrashClone` can keep a share of unsynced data, but it draws in map order, which a seed cannot reproduce. The simulator tears sectors itself.
- With `SnapshotIntervalBlocks = 4`, 1 of 1,000 seeds synced from a snapshot, because replay is cheaper below a gap of 38 blocks. With longer
  runs and an interval of 1 in two thirds of the seeds, 188 of 1,500 did.
- Restores at random times, even just after a permit, were too weak: with recovery removed, 160 seeds had no conflicting votes. Restoring
  hosts in turn, each as soon as the budget allows, gave them in 9 of 250, and in 11 once each host first acts on hidden proofs.
- The liveness check raised three kinds of false alarm: a head count that needs a Byzantine validator's reply, a deadline that included the
  head-count wait, and a new era's quorum that was cut off from everyone who knew of the era. The first and the last are limits of the protocol.

## Independent check of the exclusions

The liveness check was changed after seeds had failed, so each change was compared with the limits of the promises.

| Change | Verdict |
| --- | --- |
| The head-count wait does not count towards a deadline, and a Byzantine validator counts as not replying (034410f). | Follows from the head count's limit: a silent validator cannot be distinguished from an unreachable one. It was too wide, because it also excused processes that restarted with a matching digest, and the limit covers only reboots and restores. Those now count as current. |
| A new era's quorum must know of the era (99ceff1). | A real limit that the promises had not stated: nodes that cannot learn of a set cannot vote under it. It was too wide, because it also excused nodes that are a quorum of the ended era too, and so can finalize its last block again. They now have the usual 8 slots for both steps. |
| The clock stops for up to 2 slots per view with a Byzantine leader. | Follows from the limit that those deadlines are probabilistic, and is unchanged since the first version. Timeouts that such a leader inflates still count in later views. The simulator does not bound the elapsed time; the table under "Timeouts under stalling leaders" measures it. |
| The catch-up deadline starts with the process (99ceff1). | Correct: the time before a start is not that process's. |
| The fork script delays its second side, and the stream script withholds the parent (99ceff1, ef7d083). | Setup only. The assertions on the outcome are unchanged. |
| `scenarios/` and `internal/testing/lab/check`, up to ffe1f80 | No limit, timing, workload or seed was loosened. Later changes add faults or checks. |

With both narrower exclusions, seeds 0 to 1,999 pass with 60,956 blocks, so they showed no fault that the wider ones had hidden. Finality took
over 4 slots 5 times, and 7 seeds ended in the head-count wait. Those 7 skip the final convergence check.

## Three stalls in 80,000 seeds

The seeds are those of 65ef7a5. The simulator is unchanged, and `stall_test.go` has a script for each.

| Seed | Cause | Fix |
| --- | --- | --- |
| 24392 | The only peer with the blocks resumed from a pause with 12 sync requests pending, and queues 4 per node. Each refusal doubled the backoff, to 32 s. | Refusals alone raise the backoff to at most 2 slots. |
| 76016 | A leader approved F before anyone else saw permit(J), and then lost blocks to a damaged file, so it discarded the permit. Its watermark forbade every source that a leader could propose. The quorum needed it, so finality stopped until another validator returned. | The floor from rule 13.4 replaces the stored floor, and bounds the source of a recorded approval of F. With an intact disk it is never lower. A disk that lost the permit is rolled back, which rule 13 already covers. The vote watermark is unchanged. |
| 30467 | Earlier views' permits arrived late in a run with a Byzantine validator. Each vote for one counted as the current leader's progress, and restarted a 4 s timer in the views that a restarted validator had to skip or refuse. | An earlier view's permit counts as progress only if the current leader sends it. |

A leader still does not abandon its proposal on learning of a higher permit. If a validator that the quorum needs has just taken that permit
as its floor, the view lasts until its timeout.

## Sweeps of 100,000 seeds

A seed's meaning changes with the code, so each sweep is a new sample. None had a safety violation.

| Commit | Failures | Cause | Fix |
| --- | --- | --- | --- |
| 18e0b2d | Seed 90774: a host restored with a damaged journal never backfilled 64 blocks. | Deriving a validator set stopped at the first lost era proof, so each pass repaired one of nine, and the interval between passes doubles. A run of lost blocks had the same fault. | One failed derivation checks all later eras, and the cursor moves up through lost blocks (05ffc84). The seed passed with only that change. |
| 0f0f3cc | Seed 39653: no finality with three of four validators. | One validator had the only reachable certificate(J), voted F, and lost the block to damage. It dropped the certificate at its start, and its watermark forbade voting J again. | Proofs without a block stay in the watermark file, unreported, and are adopted once the block is held. The list follows the old layout and is omitted if empty. |
| fb793ae, 49d41f9, 6a8378c | None. In the last, finality took over 4 slots 206 times in 3,074,878 blocks, and 434 seeds ended in the head-count wait. | | |

Signing J again was considered for the second. It needs the vote before the last one to be stored, and weakens the argument for claim 2.

Since 286a772, any number of clocks may be ahead, and a tenth of the jumps hit all hosts. Requests then expire, so the simulated client signs
them again, in runs with a jump only. A correct host that throttles another is a violation. An independent review found these changes at
least as strict, after it had the re-signing restricted in that way.

## Sweeps with collectors, pruning and turnover

On fc0c0c9, 12 of 40,000 seeds failed, and on e15aebe two seeds with a third or more faulty. None had conflicting votes. Each fix in
the product has a test in `collector_stall_test.go` or `signer_test.go`.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 2599, 3637 (a third or more faulty) | A finalized block displaced a conflicting permit. After a restart, rule 13.4 then lowered the approval watermark of an intact disk, and the validator surrounded its own approval. | The watermark stays at or above the source of the last vote. |
| 12728, 19538 | A validator ignores a collector's first request for a vote that it has already sent. If that collector led the next view, it had discarded the vote, and waited for it until the timeout. | A leader repeats its request for missing votes. |
| 5182, 19538, 33019 | A Byzantine collector completed permit(J) with its own approval, and showed it to a validator that had not approved yet. That one then never approved, so the leader had no permit. | Such a validator sends the leader its proofs, and the leader's repeated request has the permit. |
| 5884, 31436 | The source of each block request was drawn anew, and the interval doubles to 4 s. In 31436, seven draws in a row gave the withholding signer. In 5884, no request reached a running host. | Each source is asked once before any is asked again. |
| 23310 | The scenario started a replacement while the previous one was retrying, and both waited for one proposal number. | Replacements run in sequence. |
| Five others | The simulator looked up the connections of a crashed process. | d4e34d4 |

For the second row, clearing the validator's record of collectors at each view change was rejected: the next leader's request can arrive before
the validator has entered the view.

On 0d3dfd0, 2 of 50,000 seeds failed. Both had pruning and a turnover, as about 1 seed in 35 does. A build in which nearly every seed has both then
failed 10 of 1,500, after convergence had begun to require the copied IDs.

| Cause | Fix |
| --- | --- |
| A gap that opened during a backfill pass inherited the backoff of bodies that no peer has. | Gaps are compared with those at the start of the last pass. |
| The ID copy took the heights of an unflushed memtable for the first gap, and never started. | Memtables count as known IDs. |
| The indexer never reached stored blocks between two missing ranges, and the ID copy waited for it. | It also starts from the ends of the store's missing ranges. |
| All peers had pruned below their only snapshot. That was of the tip, so its root was not final, and the quorum needed the lagging validator. | Such a snapshot allows no pruning. |
| Validators with 73% of the stake kept old IDs only in the archive, and no successor had it. Every node then refused payments. | None in the product: docs/storage.md states this limit. The scenario now gives a successor the archive in that case. |
| The check counted a host with an archiving host's disk as a source of ID pages, which that disk does not keep. | Such a host counts as having used the archive. |
| After a fork, the check of refused IDs knew only the first branch. | It counts the IDs of all branches. |

With the finality deadline lowered to 5.5 slots, 3 of 4,500 seeds miss it. In each, a recovering validator that the quorum needs skips two views while
the limits are at their maximum, which takes 9 s. A hidden permit can cost a third view, so the margin to 8 slots is small.

## The sweep of 744ec39

| Test | Seeds | Failures | Finality over 4 slots | Penalty over 6 slots |
| --- | --- | --- | --- | --- |
| `TestRandomFaults` | 1 to 100,000 | 3 | 364 in 3,228,162 blocks | 0 in 31,145 penalties |
| `TestRandomForks` | 1 to 10,000, with 4,040 forks | 0 | 280 in 227,709 blocks | 9 in 3,803 penalties |

No seed violated safety. Seeds 17013, 39510 and 58782 did not converge. In each, a pruning host without an archive still lacked pruned IDs after 80 s.

## Two fork seeds of commit 2698446

| Seed | Cause | Fix |
| --- | --- | --- |
| 7097 | Validators with 36% of the stake sent both `duplicate` and a reply. A standby's first query completed, its second made it a standby, and it started again at once: 1,369 times and 3,161 views in 42 s. | One restart per slot, as rule 14 says. The seed then has 55 restarts and 322 views in 108 s. |
| 7192 | Half of the stake obtained the permit `16 -> 20` for block 5, around block 6's `18 -> 19`. Block 6's finality displaced it, and after a restart rule 13.4 allowed the approval `19 -> 62` after `20 -> 21`. No votes conflicted. The checker attributed this to claim 1 only for a block on another branch, not for an ancestor. | The checker derives the conflict from the recorded signatures. |

The earlier check was also too weak: it excused any approval whose block the host no longer held, and so missed a mutant that loses its permit in a restart.
Keeping the bound on an intact disk was the alternative. It protects no deposit, and the validator could approve nothing until others justify a higher source.

Random runs do not replace the scripts for resource limits. 300 seeds each of `TestRandomFaults` passed with an unlimited allowance and block limit, and with
refused batches charged in full to the relay. The scripts fail for both. They send over 14,000 batches, and a random flood has about 1,024 messages at most.
[resource-faults.md](resource-faults.md) has the runs that find them.

## Timing runs

`sim.Hardware` adds sites, TCP's congestion window and loss, link caps and disk speed. Its first version kept the disks in memory. Four runs of 64 validators at 12,000 transfers/s,
estimated at 6 GB each, took 119 GB and stalled the machine. They now use real files without fsync. A run of 40 validators still takes several GB.

## Margins

A temporary patch logged each transfer's wait and each catch-up above 8 slots, against their limit of 12. In about 39,000 seeds from cff4e35 to 6c5be7f, one wait exceeded 9 slots and nothing else exceeded 8.
That seed (23522 at 6c5be7f) had two skipped views and a hidden permit at the maximum timeouts, and no relay storm. It was taken for a known small margin and not fixed. The same cause failed a seed an hour later.

## The sweeps of 120b466 and 420aaf9

A seed costs 0.33 to 0.4 s of CPU, so 110,000 take about 12 core-hours. The profile is flat: allocation has 25%, and Ed25519 about 20%.

At 120b466, 3 of seeds 1 to 83,000 failed. The first 50,000 had all passed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 50797 | A fork with a surround vote, outside the precondition. A rolling restore returned both validators of an ended era to that era, one of them a replaced founder with 92% of its stake. They did not know the only current validator, and recovered from each other. The fault budget had set that founder's stake to zero. | The budget counts a replaced founder's genesis stake (4e1dfc8), which a second review accepted. The product is unchanged, and the protocol's limits state the case. |
| 57978 | See the next section. | 234bdee |
| 75021 | A snapshot moved the tip into a verified replay range. The range waited for the body of a block below the tip, which all remaining peers had pruned, until the next snapshot. | Replay imports from the tip on (651712d). |

| Test at 420aaf9 | Seeds | Failures | Finality over 4 slots | Penalty over 6 slots |
| --- | --- | --- | --- | --- |
| `TestRandomFaults` | 1 to 100,000 | 0 | 547 in 3,394,477 blocks | 15 in 34,105 penalties |
| `TestRandomForks` | 1 to 10,000, with 3,974 forks | 0 | 204 in 231,287 blocks | 3 in 3,891 penalties |
| `TestRandomResourceFaults` | 0 to 2,999 | [2](resource-faults.md#offerers-that-do-not-serve) | | |

277 seeds ended in the head-count wait. Both counts of missed targets are higher than at 744ec39 (364 and 0), whose runs had fewer kinds of fault. The cause was not traced.

## Hidden permits with a bare quorum

In seed 57978 at 120b466, two of seven validators were Byzantine, and the timeouts were at their maximum after a long outage. Twice in a row they completed a permit in secret, and showed it to one validator
as the view ended. That validator refused the next proposal, and the other four waited 5 s for its approval. Finality took 8.2 slots.

Such a view now ends by the unscaled limit (234bdee). Enabled only from the failing view on, the rule gives finality after 4 slots in the same run. Every fourth view is exempt, so a slow network stays live.
The exemption does not use the count of failed views, because a long outage has usually exhausted that.

This shortens the attack and does not end it. A validator that has timed out still approves F, and so raises its watermark after the next leader has chosen a source. Forbidding that was not tried.
A review found two costs: a faulty collector can cut short three of four views of a network with slow execution, and a leader that proposes an old source on purpose is not suspended for it.
