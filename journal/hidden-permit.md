# A permit that one validator held cost the next view

**Found by** `TestRandomFaults`, seed 57978 at 120b466.

**Symptom.** Faulty validators showed a permit to one validator as the view ended. It refused the next proposal, and the quorum needed it. Repeated, that delayed finality by 8.2 slots.

**Cause.** Proofs reached the next leader only with timeouts, and the view change did not need that validator's.

**Fix.** After a timeout certificate, a validator with an uncertified permit sends its proofs to the new leader, which waits for them before it chooses a block. The refusal upholds claim 1, and stays.

**Cost.** After a failed view the leader waits for 1/64 slot and one and a half round trips, and at most an eighth of a slot. A validator with a slower link is still exposed.
In about 7,800 random runs each, 54 had a gap of over 4 slots with the fix and 36 without it, and none had one of over 8. Some of those builds differed in other fixes too, so the cause is not isolated.

**Test.** `TestPermitThatOneValidatorHoldsCostsNoView`.
