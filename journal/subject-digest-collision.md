# A 16-bit digest made a payment key refuse distinct payments

**Found by** an independent test of payments.

**How it showed.** Of two batches of 1,000 equal refunds without a `DbtrAcct`, each with its own `EndToEndId`, the second was refused for 12 supposed repeats.

**Cause.** For a row without an account, every transfer under a `UETR` counted as one that may have the row's `EndToEndId`. Only the 16 bits of the names and texts were left to compare.

**Fix.** A payment gets its fallback ID only after its `EndToEndId` has a receipt, so that comparison skips transfers below the receipt's height. A successor network lacks this order, and skips none.

**Still open.** Batches that share an `EndToEndId` still collide, and so do the 32-bit digests at about 50,000 by 50,000 equal payments. The nonce has no room for longer digests.
The same test found that a payment key refuses a weekly order for 27 days after commit 3c61a0d has paid it. That tag hides the `TxId`, so accepting the order would also pay a new export twice.
The expected failures are `TestPaymentKeyPaysEqualAmountsWithOneEndToEndID` and `TestPaymentKeyPaysAWeeklyOrderAfterCommit3c61a0d`.

**Cost.** No further request.

**Test.** `TestPaymentKeyPaysEqualAmountsWithAnotherEndToEndID`.
