# Floods by an offender

## Problem

A key can sign any number of votes that conflict with nothing. Correct nodes store and forward them, so blocking the sender does not help.
With 1.5 ms per signature check in the simulator, they delayed evidence past the payout in three ways:

1. A leader had one queue per peer, and each peer's evidence waited behind the 256 stray votes that the same peer had forwarded.
2. Halves shown to two nodes waited behind 1,500 older stray votes, of which a block records 32.
3. A full quota refused both halves of one request, because neither was stored when the other was checked.

## Options for the two halves

| Option | Why not |
| --- | --- |
| Forward the newest first | The offender floods after the halves are shown. |
| One small quota for all rounds | The offender fills it, and its real offense is refused. |
| Forward everything to the leader | 640 nodes with 64 votes each are 41,000 checks, or a minute of CPU time, per view. |
| A fixed node per key compares them | That node can be the offender's. |
| Every peer compares an overdue vote with its index, without a signature check | Chosen. Only a conflicting vote is verified, as evidence from its sender. |

These were rejected by argument, and only the last was built. It is all-to-all traffic, so it starts only after three finalized blocks without
the vote, and is capped at 32,768 copies per block: 51 votes with 640 peers. The cap would bring the delay back, so the votes take turns by the
sender that showed them. A reporter's vote waits for one turn per sender, however many the offender has shown.

No node with bounded storage can find every conflict among unlimited votes: that is set disjointness. So the quota stays, but belongs to the
client. Only the sender of the flood is refused.

## Other instances found

- Evidence shared the background priority of a link with stray votes.
- A peer's claim that it had broadcast an offer suppressed the holder's own broadcast, and the offender could make that claim. Near the payout
  the claim is now ignored.
- Each finalized block filtered every queued stray vote, with one allocation each, on the lane that also stores evidence. The queue for
  rounds with a certificate had no limit.

## Unfinalized blocks

A leader could justify 16 blocks without finality, and a justified block cannot be refused, so the payout 12 blocks after the deadline was
decided before the deadline was final. A ledger rule that pays only on a finalized parent was considered: it leaves a margin of one block
and makes payout heights inexact. The limit is now 8, which needs no protocol version because it applies only to new proposals. Byzantine
leaders could fill the other 4 blocks at once with missed slots, so evidence within 8 blocks of a payout goes to all validators immediately.

## Replaced keys

The urgent broadcast first looked only at the key's own withdrawals, so censors could reach the release of a replaced key. The test for that
then deadlocked: the ledger listed the key as paid out in the block that penalized it, and every holder of the evidence refused every block.
