# A permit without its block stalled finality

**Found by** `TestRandomFaults`, seed 131215 at 10d0be05.

**Trace.** A leader formed permit(J) for its block B, approved F, and crashed before it sent anything. Its block journal was damaged and its watermarks were not. So it had the only permit, without B.
Rule 1 made it refuse every lower source, and rule 6 forbade it to pass the permit on. It asked the permit's signers for B in every slot, and they all refused.

**Cause.** Each signer had fsynced B before its approval, and still had it. But nodes served unfinalized blocks only from memory, which loses them at a restart, or after three views without a known permit.

The wrong guess had been that this takes a mass restart. Any quorum that needs the damaged validator stalls, as one with a validator down and five failed views shows.

**Fix.** A node serves an unfinalized block from its disk too. The store has always kept such a block until its height is final. These requests have their own queue and the background share of a lane, so they delay no block that is in memory.

**Safety.** No rule of signing changes. The requester checks the block against the hash in its verified permit, and executes it, as any fetched block.

**Liveness.** Let a correct validator's watermark have the source `(2v, B)`. Its record then has permit(J) for B, or a higher proof, because one fsync writes both. A quorum stored B before it approved J, and keeps B until a block at that height is final, which gives a higher source.

| Condition | Stake with B on an intact disk | Connected |
| --- | --- | --- |
| Under a third is faulty | Over a third | Any quorum has some of it. |
| Under 61% is restored | Over 5% | Any mass restart has some of it. |

Between those rows, an ordinary or majority permit that needs this validator waits if every intact holder of B is down. That takes over a third of the stake restored within one stall.

| Not chosen | Why not |
| --- | --- |
| The validator drops its approval watermark and becomes a candidate, as an erased one does. | It turns damaged blocks into a lost signature. A power cut of disks that lie about fsync would then count against the 61%. |
| Others adopt the permit without the block. | They could not vote for it, and a leader waits for those votes. |
| Load all stored blocks at a start, and never prune them. | Memory would grow with each failed view. |

**Tests.** `TestOnlyHolderOfAPermitFetchesItsLostBlock`. The seed passes at 10d0be05 with this change alone.
