# `genesis repay` paid a theft from a member that the other branch had suspended

**Found by** an independent test of fork recovery. A suspension is the runbook's first step for a stolen owner key. The thief's transfer on the other branch was repaid, and an export of that branch kept it without notice.

**Cause.** Only revoked keys contradicted a transfer.

**Fix.** A suspension after the fork point contradicts the member's transfers on other branches, by the rule for revocations, up to the slot of a resumption. Its operations stay valid, as a suspended member can change its keys.

**Cost.** Such a member decides by hand about each transfer that only another branch has settled.

**Test.** `TestSuspensionContradictsTheTransfersOfOtherBranches`.
