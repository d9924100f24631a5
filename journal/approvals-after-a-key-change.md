# Canceled approvals were valid again when their key returned

**Found by** an independent test of the ledger.

**How it showed.** Two holders approved a payment. The member canceled it by changing its owner key, changed back, and the payment settled.

**Cause.** Approvals name only the key and a deadline, and the state had no record of a key change.

**Fix,** in version 4. The state keeps each replaced owner key with the last deadline that was usable then, and refuses approvals up to it. The list is
[bounded](current-owner-key-refused.md). A threshold key could sign little else, so `change_keys` refuses its return for those 7 days. A single key can return
at once, and so can any key by proposal.

**On the way.** A signed counter of key changes would be exact, but an offline signer does not know it, and nodes of version 3 would refuse such files. The
record first went into the registry section, which released clients decode to encrypt payment details. It is now in the participation section, with the
protocol version, and the manifest still says 3.

**Cost.** 4 bytes per member and 40 per former key, hashed in each block. A key that returns signs approvals only with a later deadline.

**Tests.** `TestApprovalsStayInvalidWhenTheirKeyReturns`, `TestThresholdKeyReturnsOnceItsApprovalsHaveExpired`,
`TestApprovalsSettleOnlyOnceAndOnlyBeforeTheNextKeyChange`.
