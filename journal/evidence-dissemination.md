# How evidence and stray votes reach a block

## Problem

Rule 20 sends accepted evidence to all validators. In a bad release hundreds of nodes accept evidence at once, so that is all-to-all
traffic, and every node verifies 150 separate records while it should be voting. But only the next leader needs the evidence. The
others need it only to refuse a censoring leader, or if the holder dies.

## Design

A holder offers a bitmap of offenders, and the receiver requests the records that it lacks. Offers go to the current and the next
leader at once and in each view. They go to everyone only after 2.5 slots in which no proposed block had the evidence or was full.
A node that has heard such a broadcast skips its own. Since a peer can fake one, overdue offers also go to 8 random peers per slot.
The payout is 12 blocks after the evidence deadline, which leaves time for this.

`TestBadReleaseIsPenalizedWithoutAllToAllTraffic` runs 640 real enforcers and the ledger on a virtual network with a scripted
consensus: 150 offenders, 6,000 valid and 6,000 invalid records, shown just after a leader has selected. Each variant is a change of
one line.

| Variant | Messages: same links, shown to all nodes | Messages: distinct links, shown to 64 nodes |
| --- | --- | --- |
| Offer to everyone in the first slot (`spreadAt: now`), with suppression | 184,627 | 120,830 |
| Wait 2.5 slots, whatever the blocks hold | 6,357 | 24,166 |
| Also wait after a full block (chosen) | 6,357 | 1,692 |

Records over the same two links are merged by adding their signatures. Without that, the first case needed 150 records, more
than the 128 of a block, and missed the second view. With it, one block penalizes all 150, in the second view. The second case cannot merge, and
ends in the third view. Signer sets that partly overlap do not merge, because a bitmap cannot count a signature twice. Nor do
signatures that sum to infinity: colluders with keys `k` and `-k` would make the merged record invalid, and with it the leader's block.

## A gap in rule 17

A cheater shows its halves to nodes A and B, and fills its quota with harmless votes at every other node. If leaders apply their
quota to forwarded votes, the halves meet only when A or B leads. So a leader keeps up to 32 verified forwarded votes per peer in
memory for its block, whatever its quota says, and a vote in a block is always stored. `TestFullQuotasAtLeadersHideNoOffense` covers it.

## The CPU budget

Signature checks are batched by 16 until one fails, and then run singly until a whole job passes: with half the input invalid, nearly
every batch fails. A job is charged the lower of its elapsed time and 2 ms per check. Elapsed time alone would charge for the lane's
yielding around the seal, and the fixed cost alone would overcharge signatures that fail to decode. Neither choice was timed by itself.
