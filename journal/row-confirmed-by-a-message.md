# A row that reused a message's ID was reported as settled

**Found by** an independent test of payment files.

**How it showed.** A message paid Ann under `REFUND-1`. A CSV row with that ID for Bob, at the same ledger account, was `settled` without a transfer.

**Cause.** A tag matched any memo.

**Fix.** The row is that payment only if the decrypted details have its memo as their text, and the directory allows no other customer. The details come from the block, because a receipt does not cover them. Otherwise the ID is a conflict.

**Cost.** One block is downloaded per height. A payment key cannot read the details, and gets a conflict also for the same payment.

**Test.** `TestRowIsTheSameAsAMessagePaymentOnlyIfItsDetailsAgree`.
