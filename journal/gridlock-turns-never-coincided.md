# Gridlock resolution never saw both payments of a pair

**Found by** a tester of version 5 (`limits/gridlock-turns-never-coincide`). Two members had 20,000 queues each, in pairs that could settle. After 100 blocks, all 40,000 were still queued.

**Cause.** Each member's window of queues advanced in lockstep, so accounts that were further apart than a window never met.

**Fix.** In version 6, while any member's queues take turns, the windows get half of the bound. The other half follows each selected head from payee to payee, through up to 15 queues.
The first chain is chosen by a hash of the height, since the capacity may not suffice for all. Random offsets for the windows were the simpler option, but a pair then meets with the square
of the selected fraction: once in 7,000 blocks with 12 of 1,000 queues.

**Cost.** While queues take turns, a round over them takes twice as many blocks. With a million open payments, the end of a block took 12.4 to 15.4 ms in six runs on shared cores, and 10.0 to 15.3 ms before.

**Test.** `TestGridlockResolutionSettlesCyclesWhoseTurnsNeverCoincide`, with a mutant.
