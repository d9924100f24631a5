# A restore right after the answer lost the evidence

**Found by** an independent test under load, as an unconfirmed lead. It repeated in both tries on six processes with 1 s slots: kill the node right after its answer,
and erase its `data`. With a pause of one slot before the kill, the penalty followed.

**How it showed.** A node answered `convicted` or `stored`, and the offender was never penalized.

**Cause.** The answer followed the local fsync. Forwarding began a sixteenth of a slot later, and until then one disk had the only copy.

**Fix.** The node first sends a copy to the next leader, and after half a slot to two other peers, and answers when one acknowledges. The acknowledgement is the response
to an empty vote check, which has the lowest priority and which the earlier release also answers. Without one, the client gets `not_ready` and retries, while the
node keeps sending. The accused's own node is the last choice.

| Variant | Messages for a bad release at 640 validators: same links, distinct links |
| --- | --- |
| No copy | 6,357, 1,692 |
| Each request to both leaders | 42,303, 30,244 |
| One group of requests at a time, to one leader (chosen) | 10,917, 2,920 |

Waiting for the block was rejected: under a flood, a stray vote waits for minutes.

**Cost.** One round trip per answer. A node without peers no longer answers `stored` or `convicted`. The copy is lost if its recipient also fails at that moment.
[A later fix](acknowledged-copy-dropped.md) replaced the empty vote check.

**Tests.** `TestAnswerSurvivesAnImmediateRestore`, `TestIsolatedNodePromisesNothingAndStillDelivers`. `TestFullQuotasAtLeadersHideNoOffense` and
`TestHalvesMeetDespiteAFloodAtEveryNode` now block the copies during their set-up, which would otherwise bypass the mechanisms that they test.

**Open.** An independent record check restored seven of eight disks 0.6 s after an answer of `stored`, and the offender kept its deposit. No number of copies outlasts the restore of all their holders, and a vote that convicts
nobody yet cannot go into a block, because the offender could fill blocks with them. [A later fix](answers-need-a-quorum.md) copies to a quorum.
