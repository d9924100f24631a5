# camt.053 of a period before a fork failed as disputed

**Found by** a review of the open leads.

**How it showed.** On a halted node, the table and CSV formats exited with 0 for such a period, and camt.053 with 3 and no output.

**Cause.** That format also reads the member's key handovers, and looks up the payment that an entry claims to return. Both answers rest on the disputed tip.

**Fix.** Those reads accept a disputed answer. Decryption authenticates a handover, and only receipts before the fork can make an entry a return.

**Cost.** None: the requests are the same.

**Test.** `TestCamtStatementBeforeAForkIsUndisputed`.
