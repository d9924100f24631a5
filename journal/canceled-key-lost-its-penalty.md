# An offending replacement key later had "no penalty"

**Found by** a tester of version 5 (`slashing/canceled-key-loses-its-penalty`). One unbonding period after the penalty, `evidence export` of the key answered `not_found`.

**Cause.** The API found penalties through `FindDepositHolder`, which follows a canceled key only until its release.

**Fix.** The API uses `FindLastHolder`, which follows a canceled key for good, like a replaced one. No ledger rule changes, and it costs nothing.

**Test.** `TestCanceledKeyLeadsToItsPenaltyAfterItsRelease`.
