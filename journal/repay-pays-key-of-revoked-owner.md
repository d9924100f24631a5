# A key that a revoked owner key had installed was repaid

Found by an independent test of the operator's tools. One branch replaced a stolen owner key. On the other, that key installed a second key, whose
transfer was repaid. So were its own transfers, once the thief had replaced it too.

**Cause.** The export tested only the signing key, and excused any key that both branches had revoked.

**Fix.** An operation of a contradicted key makes the keys that it names contradicted, unless another branch has that operation with authority. The successor also drops
such payment keys, validators and observers. A key that both branches revoked is excused only before the other branch's revocation, and only if the members accept its
replacement. A name that the branches gave to different members is a conflict too.

**Cost.** A routine rotation on one branch looks like a theft. The member must then repeat what its old key did on the other.

**Test.** `TestSuccessorRepaysNothingOfAKeyThatARevokedOwnerKeyInstalled`, `TestRotationOnBothBranchesContradictsOnlyLaterTransfers`,
`TestSuccessorRepaysNothingToANameThatTheBranchesGaveToDifferentMembers`.
