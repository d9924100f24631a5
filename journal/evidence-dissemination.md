# How evidence and stray votes reach a block

## Problem

Rule 20 sends accepted evidence to all validators. In a bad release hundreds of nodes accept evidence at once, so that is all-to-all
traffic, and every node verifies 150 separate records while it should be voting. But only the next leader needs the evidence. The
others need it only to refuse a censoring leader, or if the holder dies.

## Design

A holder offers a bitmap of offenders, and the receiver requests the records that it lacks. Offers go to the current and the next
leader at once and in each view. After 2.5 slots in which no proposed block had the evidence or was full, they also go to 8 random
peers per slot, and once to everyone if two blocks became final without it. A node that has heard such a broadcast skips its own.
The payout is 12 blocks after the evidence deadline, which leaves time for this.

`TestBadReleaseIsPenalizedWithoutAllToAllTraffic` runs 640 real enforcers and the ledger on a virtual network with a scripted
consensus: 150 offenders, 6,000 valid and 6,000 invalid records, shown just after a leader has selected. Each variant is a change of
one line to commit c984c00.

| Variant | Messages: same links, shown to all nodes | Messages: distinct links, shown to 64 nodes |
| --- | --- | --- |
| Offer to everyone in the first slot (`spreadAt: now`), with suppression | 184,627 | 120,830 |
| Wait 2.5 slots, whatever the blocks hold | 6,357 | 24,166 |
| Also wait after a full block (chosen) | 6,357 | 1,692 |

Records over the same two links are merged by adding their signatures. Without that, the first case needed 150 records, more
than the 128 of a block, and missed the second view. With it, one block penalizes all 150, in the second view. The second case cannot merge, and
ends in the third view. Signer sets that partly overlap do not merge, because a bitmap cannot count a signature twice. Nor do
signatures that sum to infinity: colluders with keys `k` and `-k` would make the merged record invalid, and with it the leader's block.

## What real processes showed

In commit c984c00 the timer alone started the broadcast. `scenarios/640/bad-release.toml` ran on 32 shared cores that had stopped
finalizing 8 slots before the flood. All 150 penalties landed in one block, but 11 slots after the flood began, and the run failed.
The logs showed three ways in which the enforcer added to the overload, none of which the virtual network could show:

- No block was proposed, so all evidence became overdue, and all 640 nodes fetched and verified it. A stall now starts no broadcast.
- A leader's batches could fill with records for the same offenders, and two leaders lost their views for omitting some. A batch now
  skips a record whose offenders it already names.
- Consensus asks about one block several times, and each refusal sent the records again: 5,552 times. They now go once per view.

The three changes were not timed separately, and the 640-validator run was not repeated. After them, one run with 200 validators, 48
offenders and the same 12,000 records missed no slot and refused no block, and the slowest penalty took 2.34 slots.

## A gap in rule 17

A cheater shows its halves to nodes A and B, and fills its quota with harmless votes at every other node. If leaders apply their
quota to forwarded votes, the halves meet only when A or B leads. So a leader keeps up to 32 verified forwarded votes per peer in
memory for its block, whatever its quota says, and a vote in a block is always stored. `TestFullQuotasAtLeadersHideNoOffense` covers it.

## The CPU budget

Signature checks are batched by 16 until one fails, and then run singly until a whole job passes: with half the input invalid, nearly
every batch fails. A job is charged the lower of its elapsed time and 2 ms per check. Elapsed time alone would charge for the lane's
yielding around the seal, and the fixed cost alone would overcharge signatures that fail to decode. Neither choice was timed by itself.

## One-core validators

16 validators pinned to one core each took 12,000 transfers/s, with a million accounts. 150 more held a unit of stake each and were stopped.
6,000 valid records against those and 6,000 forged ones arrived within 4 s, so each running node got 750 instead of the 25 of a full network.

| Budget of a queue | p99 before the flood, ms | p99 during and after it, ms |
| --- | --- | --- |
| Burst of 1 s of CPU time, batches of 16 (kept) | 2,072, 2,071, 2,070 | 2,088, 2,104, 2,086 |
| Burst of 0.25 s, batches of 8 | 2,080, 2,066, 2,078 | 2,082, 2,078, 2,081 |

The guess was that a one-second burst would delay the block's own signature checks on a single core. It cost about 10 ms, because the lane
pauses around the seal. The smaller burst once split the 150 penalties over two blocks, and so two eras. No block was refused in any run.
