# A successor kept a validator whose two votes were in the given homes

**Found by** a tester of version 5 (`slashing/export-ignores-stored-old-votes`). Each branch had stored one half of a double vote for a round before the fork.

**Cause.** The export dropped all logged votes below the fork point, and read neither the stray votes in `pending.log` nor the copies in `checks.log`.

**Fix.** It compares all of those, whatever their rounds. The old certificates are as many as the blocks, so it compares them with the others in chunks of 65,536.

**Cost.** One or two more passes over each home's vote log.

**Test.** `TestSuccessorPenalizesVotesForRoundsBeforeTheFork`.
