# Permits and recovery

## Problem

Casper FFG slashes a key for two conflicting votes, and the usual guard is a file of past votes. That file fails in ordinary operation:
a restored backup, an erased directory, a second copy of the process. Members accept none of those as a reason to lose a deposit, even when
the 200 largest validators are restored together.

## Decision

A validator votes only for a link that a quorum has approved (rule 4), and approves only after it has relearned, from a quorum, every permit
that it may have contributed to (rules 11 to 13). The price is one more round trip per block, since the approval of F travels with the vote for
J, and two views without approvals after each start.

## Alternatives

These were rejected in the design, by argument, and were not built.

| Option | Reason |
| --- | --- |
| Gasper | It needs at least two epochs to finalize, and its reorganizations are of no use for settlement. |
| The back-off of 3SF-mini | It finalizes `0->2, 2->6, 6->9` and `0->2, 2->3, 3->8, 8->11` on different branches, and no two of those votes conflict. |
| Finalizing a restart nonce before voting | Nothing can be finalized once over a third of the stake has restarted. |
| An inactivity leak | It fines validators for crashing, and lets both sides of a partition finalize with no offender. |

## Simpler rules

Each rule below looks sufficient and is not. `internal/testing/sim` has a script for each, and `TestMutations` compiles the simpler rule into a copy
of the code and requires that script to fail. The last column is the number of 250 random seeds that also fail under it.

| # | Simpler rule | The script | Rule | Seeds |
| --- | --- | --- | --- | --- |
| 1 | Wait two epochs after a start, then vote | A validator votes for F and is restored. A later proposal from the older source draws a vote that surrounds it. | 4 | 97 |
| 2 | Recovery without permits | A Byzantine leader gets one vote before a restore and another, for the same round, after the recovery. No replier saw the first. | 4 | 41 |
| 3 | Permits without recovery | Three of four validators are restored in turn, and finalize new blocks at old heights. | 11 to 13 | 72 |
| 4 | One query | Two validators in turn get permit(J) from a cut-off leader, approve F and are restored. With the leader's, their approvals are a permit that the next block's link surrounds. The second query closes that view first. | 13.3 | 0 |
| 5 | Count every recovering replier | Four validators reply in turn, each from an empty disk just before it recovers. Together they look like a quorum that knows nothing. | 13.3 | 0 |
| 6 | Skip view `w` only | The leader of `w+1` aggregates the timeouts, tells nobody, proposes and is restored. It proposes in `w+1` again. | 13.2 | 0 |
| 7 | Time out `w+1` in advance | The timeouts open `w+2` although nobody has entered `w+1`, so a later query's `w+1` is no bound. | 7 | 250 |
| 8 | Propose in an era's first view | Its leader alone sees the previous era end, proposes, is restored, and proposes again. No quorum of timeouts precedes that view. | 10 | 0 |
| 9 | Apply the recovery floor to votes | Power fails after all have approved F. Nobody may then vote for J, whose certificate every later link needs. | 13.4 | 44 |
| 10 | Keep a permit without its block | Restores erase all copies of the block, and every leader waits to collect its votes. | 6 | 1 |
| 11 | Timeouts without proofs | The aggregator informs half of the validators and dies, which leaves no quorum in either view. | 7, 8 | 0 |
| 12 | Any certificate justifies its target | A Byzantine quorum finalizes a block, links it to its sibling and finalizes that too, with no conflicting votes. | Terms | 0 |
| 13 | No head count | The two largest validators, a quorum, are restored behind a partition and recover from each other. | 12 | 0 |
| 14 | Refuse every block that omits overdue evidence | A justified block that ends its era is the only one allowed, and all refuse it. | 21 | 0 |
| 17 | Stand by after one `duplicate` | One faulty peer stops every validator. | 14 | 34 |
| 18 | Take the floor from the highest permit alone | Two small validators forget approving a link from `2p+1`, and then approve one from `2p` around it. | 13.4 | 0 |

Numbers 15 and 16 concern payouts with a full evidence section and the quota of stray votes (rules 21 and 17).

Random seeds miss nine of the sixteen at this sample size, so a passing seed range says little about those rules, and the scripts are their
real tests. Rows 12 and 13 need faults that random runs never inject. For row 11 the periodic exchange of proofs is a second route, which the
script has to disable. The others need several rare events in one order. Under rows 1, 2 and 7 the random seeds fail on the rule's own invariant
or on liveness, with no conflicting votes. Under row 3, 11 have conflicting votes and 6 fork.

## Figures from the abstract model

The rules were first checked in a model with 3 to 12 validators and no cryptography, clocks or disks. These figures come from the
design, and were not measured again.

| Variant | Seeds | Seeds with conflicting votes |
| --- | --- | --- |
| No permits | 30,000 | 3,766 |
| No recovery | 30,000 | 6,807 |
| Final rules, faulty stake below a third | 750,000 | 0 |
| Final rules, any stake restored at once | 150,000 | 0 |
| The same, with partitions | 150,000 | 524, and 2.6 times as many without the head count |

The last row is the first limit in `docs/protocol.md`. Row 18 escaped 60,000 seeds of that model too.
