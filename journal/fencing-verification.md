# Verifying incarnations

## Problem

Version 4's recovery passed every check while it forked in two cases and stalled in a third. The checks had been written from the recovery's own
rules, so each rule's wait was also an excuse. The lab passed promise 5 with a gap of 41 slots and 99.67% of the stake connected. The simulator's
liveness monitor had nine functions that copied the recovery's conditions, and read the replica's state for five of them.

Incarnations replace that recovery. Their design had a model, but three rules were added after it, and the model had no upgrade.

## The confirmation rule, in the model

The rule was: a confirmation lasts until its key's registry entry changes. The model got blocks with only some of the registrations, outages of persistent stores,
an upgrade with an empty registry, and operators who confirm until a permit is possible. Each row is 200,000 seeds.

| Rule | Scenario | Result |
| --- | --- | --- |
| As amended below | Conditions A, B and C; marked standbys; a wholly restored set; the upgrade | No conflicting permits, no fork |
| As amended below | Only reboots | No stall in 31,966 required waits |
| A confirmation lasts one era | Only reboots | 14,162 stalls |
| It ends with any change of the entry | Only reboots | 993 stalls |
| It never ends | C | 10 forks |
| It outlasts a new incarnation | C | 681 forks |
| It leaves other incarnations' digests in a persistent store | C | 6 forks |
| At the upgrade, a disk that was ever active counts as confirmed | C | 6,511 forks |
| Two hosts of one key are active at the upgrade | C | 1,061 forks; none under A |

So the rule is safe, and needed two changes.

- **The stall.** A validator reboots, and the block with its registration is justified. Everything then loses power, and its operator confirms. The first permit finalizes that
  block, which registers an incarnation that has ended. The entry has changed, so the confirmation is gone. The model covers the disk's own earlier IDs. The replica covers the entries of the blocks that it holds with a proof.
- **The fork.** A persistent store fails, and the process continues as a candidate on tmpfs. It is confirmed, and signs. A restore of the disk from before the outage then resumes the
  registered incarnation, whose digest the store still has. So a confirmation is refused while the store is down.

With pairs or restores, 0.07% to 2% of the seeds still lose a confirmation, to a pending registration of another host. That costs a second confirmation, and no safety.

## The simulator's checks

| Question | Choice | Rejected |
| --- | --- | --- |
| What is a permit? | Own arithmetic over all recorded approvals, by kind, list and domain. | The replica's `PermitThresholds`. A mutant of it would move the check too. |
| Who is registered? | The era's first registry, and the simulator's own record of confirmations. The replica's role can only start a deadline earlier. | The replica's census, which is what is being tested. |
| May an incarnation end? | Only after a fault, and until the next swap that succeeds. | Until the store looks healthy. A late write or an emptied store ends an idle incarnation many slots later: 1 false alarm in 1,500 seeds. |
| A required wait | Its own property, which a script must waive. Random runs count it. | An excuse inside the liveness check, as before. |

The wait for a claimed height, the next era's replies, the current state of observers and the age of the last block were excuses that only the old recovery needed. They are gone, and no seed has needed one since.

Wrong guesses of the harness, each found by a seed:

- A slow store was modelled as a delay of each job, and the host counted as healthy once the fault ended. Its lane still had 20 s of jobs.
- An operator's attempt started the deadline, although the runbook excludes a process without its store.
- A test confirmed inside the predicate of `RunUntil`. Each confirmation scheduled an event at the same instant, so time stood still and the process grew to 49 GB.
- The search for a connected quorum tried every subset when none existed. That was rare before, and a required wait makes it the common case. It now prunes, because a further key never hurts.

## What the seeds found in the replica

| Finding | Fix |
| --- | --- |
| A confirmation could apply to a later incarnation than the one that the operator had seen. | It names the incarnation. |
| A further restore erased the record of a rollback that an earlier start had detected. | A marker on tmpfs keeps it. |
| A disk had a permit and not its block, and never fetched it. | It fetches the block. |
| Two hosts of one key that cannot reach each other replaced each other until the key's registrations were used up. | Exponential backoff: 10 replacements in 52 blocks. |
| That backoff also counted the process's own late requests, so a second store outage cost 16 blocks as a candidate. | It remembers its last requested IDs. |
| Two copies of one disk kept one ID, and peers asked only one to sign. | Each forces a swap when it sees the other. |
| A validator that connected during a view never got its proposal. | The leader repeats it for one slot. Without that limit, a flapping link broke promise 4. |
| Leaders alternated with a mass restart that could not succeed. | Only if silent validators can fail the majority permit, and not the mass restart. |
| A leader that had just caught up counted no failed views, and kept waiting for a silent registered validator. | It derives the count from its proofs. |
| A paired key that is a quorum alone signed before it had heard its other host. | It waits one slot. |

Treating a primary that only relays reach as impaired was tried, and reverted: it broke two failover tests.

## Seeds

`TestRandomFaults` ran 27,600 seeds (30000 to 57599) after the switch, on builds that gained the last fixes on the way. None had a fork, a conflicting permit or a penalty of a correct validator.
Seven missed a deadline: three by errors of the harness, one by the leader's count and one by [failed snapshot sources](snapshot-beside-replay.md#when-all-sources-fail), all fixed, and two that stayed open. About 20,000 seeds ran on earlier builds.
Any change of a message changes the draws, so these are described rather than numbered.

Three finds stayed open then. [fencing-seeds.md](fencing-seeds.md) has their causes, and the later seeds.

## A mutant that the switch left alive

`recovery behind the checkpoint` removes the engine's check and the stored height of version 4's recovery. Its test had moved to version 5, whose catch-up has its own stored height.
Running it under version 4 did not suffice: replies from all validators no longer end a recovery, so the founder waited for a third reason. The version 4 case now confirms the
empty disk, which leaves only the checkpoint. `catch-up behind the checkpoint` is the same mutant for version 5.

## The lab's checker

It derives the registered stake from the fault timeline. A node that never registers again would excuse every later stall, so after 8 slots in a finalizing quorum it counts as registered whatever it says.
Likewise, a confirmation counts from the operator's first attempt.

Failing every gap with a required wait was rejected. After a common reboot the nodes return over up to 8 s, so each has a short wait between two thirds and 95%. Such a gap is `WAIT`, and fails only if the wait alone exceeds the deadline.
