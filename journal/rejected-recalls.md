# A rejected recall could never be sent

**Found by** an independent tester, in `gateway/rejected-recall-never-sent`. After the ledger had rejected a recall for a key's limit, each further request got that rejection.

**Cause.** `sendMessage` took any receipt with the same reason for the sent message.

**Fix.** It skips the attempts that were rejected before the request, and does not count them against the limit of eight. A recall has no room for its `CxlId`, so a delayed copy of a rejected request can be sent too. It moves no money.

**Test.** `TestRecallIsSentAgainAfterRejectedAttempts`.
