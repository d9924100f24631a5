# A quorum's clocks jump ahead

## Problem

Rule 2 let a validator approve only a slot that had ended by its wall clock. If a shared time source puts a quorum 4 hours ahead, the chain
finalizes a future slot. Slots never decrease, so after the correction nothing was finalized for 4 hours, with all stake connected. That
contradicts promise 5. The test of that incident had hidden it by moving the clocks forward again.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a slot that is far ahead of the monotonic clock | Not built. A process that starts with the wrong time has no reference, and a correction of a slow clock looks the same as a jump. |
| Let block times decrease | Not built. An expired transaction would become valid again, after execution has forgotten its ID. |
| End the next slot by the monotonic clock too | Chosen (286a772). |

The timer runs 1.25 slots from the adoption of the parent, and approvals have their quarter slot of tolerance. So every approval follows the
parent's by a full slot, and no leader can shorten unbonding. In the simulator the chain made 79 blocks in 100 slots: a lead of 4 hours
lasts about 20. A slower timer would shorten that, but the view timers assume a seal within 1.25 slots.

## What else had to change

- Transactions signed by a correct clock were all expired. The client now reads the status every 30 s at most, and if the block time is
  ahead it verifies that block's proof and dates the expiry from it. Signing again after an `expired` answer was rejected: a lying node could
  get a second signature for a settled ID. So was an unverified time, which yields a signature that becomes valid later.
- A review found that a cut-off node stayed "ready" for the whole lead, since its last block never looked old. Its age is now measured from
  its arrival if its time is in the future.
  The first version of that fix missed admission, which passed a time that was never below the block's.
