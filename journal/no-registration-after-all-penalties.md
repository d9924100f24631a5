# After all validators were penalized, none could register

**Found by** a tester of version 5 (`slashing/fully-slashed-set-cannot-be-replaced`). Blocks continued, but each registration stayed `pending`.

**Cause.** An owner's operation needs a keeper, and a penalized node is none. So no member had a keeper, and the archive nodes change only with the set.

**Fix.** In version 6, `register_validator` needs no keeper while no validator has stake. Counting the last set's attestations would have failed if the archive nodes were penalized before it.

**Cost.** In that state, a member that signs a registration with an ID that the ledger has forgotten can give it a second outcome, if the node that it asks lacks the history. No transfer can settle then.

**The runbook.** On real processes, every member paid again after one, three or all of four validators were penalized and replaced. With all five archive nodes of a pruned network penalized
and stopped, members without a node could not pay, since the next list could not fetch the history. They could while those nodes ran, so the runbook now keeps them running. After 7,200 blocks, only a successor helps.

**Test.** `TestOnlyARegistrationWithoutAnyStakeNeedsNoKeeper`, with two mutants.
