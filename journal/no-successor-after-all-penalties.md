# After all validators were penalized, no successor could be exported

**Found by** a tester of version 5 (`slashing/no-successor-after-all-are-slashed`). Every export failed, so no documented way moved the balances.

**Cause.** A successor could only keep active validators.

**Fix.** `--keep-validator` accepts a pending validator with a deposit. That alone leaves a network without one stuck, so `--add-validator` takes a new node's keys, with a deposit from its member's account 0.
It refuses a retired vote key. The member signs nothing: as for `--owner-key`, the members agree by comparing the genesis hash. It costs nothing.

**Test.** `TestSuccessorGetsValidatorsAfterAllArePenalized`, with a mutant.
