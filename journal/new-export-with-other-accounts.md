# A new export with another form of an account was paid again

**Found by** a review, and an independent test of payment files.

**How it showed.** An export had a new `UETR`, and omitted an account or wrote `BIRCDEFFXXX` for `BIRCDEFF`. It settled twice.

**Cause.** The fingerprint covers the accounts as the message spells them.

**Fix.** The owner key compares the accounts that both payments have, without their banks. A payment key computes the fingerprint for each form of its own accounts.
If its payment omits one, it refuses on equal names and texts. Without an `EndToEndId`, an equal `TxId` suffices unless an account, name or text is known to differ.

**Cost.** A payment key refuses a second payment of one day, amount, names and texts if it lacks an account and the two do not both have a `TxId`. The owner key pays it.

**Tests.** `TestNewExportWithAnotherFormOfAnAccountPaysNothingAgain`, `TestEqualPaymentsToOtherAccountsArePaid`.
