# Replaced primaries forked the ledger in a second partition

**Found by** a documented limit of [the rule for pairs](pairs-with-a-third.md).

**Symptom.** Two primaries with 40% of the stake were cut off, and their standbys took over. A validator with 32% then changed sides, and both sides finalized.

**Cause.** A primary stepped down only while validators were connected to both instances. That validator had seen the takeovers, but no longer reached the standbys.

**A failed attempt** is in the commit "Try to demote a primary whose takeover validators have seen". Validators told a replaced instance of its takeover. On real processes their connections did not open together:
the first primary was demoted, and recovered at once with the current state of the witness and of the second primary, 52% together.

**Fix.** A takeover skips two views. Among pairs with a third of the stake, an instance that misses two consecutive views returns to its first query, without current state. That needs no message, stored list or clock.
The second primary cannot vouch for the first, because it must enter the view of the second query before it replies, which demotes it too.

Random partitions showed a second cause: a second query combined replies from before and after a partition into a majority. Such an instance now repeats a second query that has taken over a quarter slot, and doubles that limit each time.

**Measured.** Of 600 simulated runs with 25 random partitions each, and registered pairs with 40% or 60% of the stake, 150 forked before and 3 after. On real processes the script forked in both runs before,
and in none of eight after: with registered and unregistered pairs, stalled and reset links, and connections that opened together or 3 s apart.

**Still open.** Partitions that change during a takeover can leave both instances `active` in one view, for example if the primaries reach a validator in each skipped view.
A primary also needs to know of its pair, so an unregistered standby must have had a link to it. Left to try: validators that store the replaced instances, and approve nothing while they reach one.

**Cost.** Such an instance that falls two views behind recovers like a restarted one, and skips two more. A slow second query takes further round trips. Pairs below a third are unaffected.

**Tests.** `TestFormerPrimariesDoNotForkInASecondPartition`, `TestRecoveringInstanceThatHasMissedATakeoverReturnsToItsFirstQuery` and `TestPairThatNeedsAMajorityRepeatsASlowSecondQuery` fail without their parts of the fix.
`TestPartitionsThatChangeDuringATakeoverDoNotFork` is an expected failure.
