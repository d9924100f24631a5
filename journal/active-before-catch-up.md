# A restarted validator was `active` 30 blocks behind

**Found by** `scenarios/640/power-cut-with-absent-persistent.toml`, in five of six runs, when 30% of the stake returned after the load.

## Trace

A build that logged each change of the catch-up ran the scenario once, on crowded cores. It gave no wrong answer, but two nodes came close. Node 10, with the network at height 37:

| Seconds after its start | Own height | Proven height | Stake at its height: heard, estimated | |
| --- | --- | --- | --- | --- |
| 2.17 | 15 | none | 24%, **52%** | It takes the estimate as a quorum, and starts its slot of waiting for proofs. |
| 2.37 | 15 | 23 | | The proof of the end of its era. |
| 3.74 | 23 | none | 27%, 51% | The next era has one block. |
| 3.84 | 24 | 38 | | The first proof of the network's era, 0.33 s before the end of the wait. |

With a slower import it would have been `active` at height 23 or 24. There are two causes, and the failure needed both.

1. **The wait for proofs was one slot in all.** A node can verify only the proofs of its own era, so it learns of later blocks one era at a time. The time of its own imports counted against the claim.
   This needs no sparse mesh: in the simulator, three restored validators of four stopped at height 10 of 44 beside an intact one.
2. **An estimate overruled what the node had heard.** The returning validators dial the largest ones first, which are those that return. So a large one hears all of them, and then applies its neighbors' ratio to the rest, which has none.

The earlier fix made every start wait for a quorum's heights. Its test had 7 validators and one era.

## Fix

- A claim is dismissed only after the node has lacked no proven block for a slot. That time starts again in each era, and after any three blocks. A proven snapshot offer now counts as a proof too, because replay pauses beside its download.
- While validators with a third of the stake, by the estimate, are over two blocks ahead, the node has not caught up.

| Test | Before | First rule alone | Both |
| --- | --- | --- | --- |
| `TestRestoredQuorumFollowsOnePeerThroughLaterEras` | Height 10 of 44 | Passes | Passes |
| `TestValidatorsThatReturnTogetherAreNotActiveBeforeTheyHaveCaughtUp`, in which no block arrives for two slots | Height 2 of 23 | Fails | Passes |

With real processes, 96 validators had a degree of 10 and two hubs, on six crowded cores. 28% of the stake returned together after four eras. In five alternating runs,
the old build twice had a node that was `active` early, at heights 13 of 31 and 6 of 27, and the new one never. The scenario with 640 validators was not run again.

Random runs without restores, pairs or Byzantine keys now check the height of each process that becomes `active`.

## Not chosen

| Option | Why not |
| --- | --- |
| Only an exact quorum dismisses a claim. | One false claim would make its 48 neighbors dial two thirds of the stake, which takes about 6 slots among 640, and a mass restart needs them. |
| A tip that is recent by the local clock. | A stalled network has none, and a slow clock gives the wrong answer. |
| Verify a later era's certificate with the known keys. | One new validator among its signers prevents that, so the wait would remain. |
| The share of the stake that has answered. | The returning validators' own dials bias it more than the neighbors' ratio. |

## Cost

Byzantine validators with nearly a third of the stake can now delay a node whose sample overrates them, until its further dials correct the estimate. In a review with 160 simulated validators and a degree of 8, 52 of them claimed a false height.
A restarted node was then `active` after 2 to 5 slots, and after 1 slot if they claimed none.
