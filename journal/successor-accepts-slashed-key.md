# A slashed vote key validated again on a successor

Found by an independent test. Its member registered it with a new deposit.

**Cause.** The genesis listed only the remaining validators.

**Fix.** It also has `retired_vote_keys`, which later successors inherit. Pending and discarded registrations are not in it, so that members can repeat them. An empty list is not
hashed, so earlier successors keep their hashes, and their blocks replay unchanged.

**Cost.** A validator that `--remove-validator` names needs a new key to return.

**Test.** `TestSuccessorsRefuseAPenalizedVoteKey`, `TestReleasedSuccessorGenesisKeepsItsHash`.
