# Which excuses of the checks are right

A review listed the checks that excuse a failure. Each was compared with the promised limits: 8 slots for finality, and 12 for a penalty.

## Removed

| Excuse | Now |
| --- | --- |
| The deadline ran only once a node had accepted a confirmation, so a missing code excused the halt. | It runs from the operator's first attempt on an intact disk. A mutant without the code fails `TestDeadlineRunsOnceTheOperatorAttemptsAConfirmation`. |
| A start or a fault of a pair's passive instance restarted the deadline of finality. | Only instances that can vote count, while the key has an active one. |
| A snapshot sync cancelled the deadlines of the node's transfers. | They are admitted again, as ingress does, and their deadlines keep running. |
| A fault of a pair's passive instance restarted the deadlines of the active one's transfers, penalties and catch-up. | Each host has its own connection times. |
| The next era's rule 12 excused a node that held any era-ending block with a possible permit, also a passive instance. Its repliers had to reach each other, and joining validators had no current state. | Only the highest permit that a voting instance holds counts. The repliers must reach only that node, and a joining validator counts as it replies. |
| A gap failed only above 8 slots, and a penalty above 12. | They fail above 4 and 6, without two waits. A view whose leader is Byzantine, slow or cut off needs rule 7's timeout, of up to 6 slots. A query without current state waits for a claimed height. The full deadlines still include both. |
| The lab counted a started node once it reported a quorum, or after 20 s. With its limit of 4 slots, that allowed 14. | After 8 s, which allows 8 slots of 2 s. Scenarios with 1 s slots still get 12, since a start does not scale with the slot. |

## Kept

| Excuse | Why it hides no broken promise |
| --- | --- |
| Resource runs do not require a late or suspended leader to finalize its view. | No promise is about one view. The same runs still hold every gap to 8 slots, and every transfer to 4. Seeds 850 and 1439 are [scripts](withheld-batches-cost-a-view.md), since a seed holds for one commit. |
| A voting instance's start, or a reset of its connections, restarts the deadline of the quorums that need it. | Such a quorum was not connected at that instant. Quorums without it keep their deadline, and recovery counts against the new one. |
| Claim 2's check exempts a displaced approval. | Approvals are not slashable, and votes have no exemption. It takes conflicting permits, which fail the check of claim 1 in every run below a third of faulty stake. |
| A full mesh may take 24 slots. | No promise needs it. The same test requires active validators in 5 slots and then no lost view. Deferred dials count as connected for all deadlines, and a node with overdue votes defers none. |

The deadlines' clock also stops for up to 2 slots per Byzantine leader. That does hide a broken promise, which is a known issue: eight such leaders in a row give a gap of 9.6 slots in
`TestConsecutiveByzantineLeadersDoNotExceedTheDeadline`. Any schedule that is fixed before the faults are known has such runs, and each needs a timeout.
