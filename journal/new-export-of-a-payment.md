# A payment was paid again after an export with a new UETR

**Found by** an independent test of payment files, and a documented limit.

**How it showed.** A pacs.008 payment kept its `EndToEndId` and `TxId`, and got the next day's date and a new, added or omitted `UETR`. It settled twice. So did a payment that had settled under its `UETR`.

**Cause.** The tag hashed only one of `UETR` and `TxId`, and the date with the content. Only the transfer under the `EndToEndId` was compared.

**Fix.** A payment whose ID is a `UETR` or `TxId` is compared with the payer's entries of the same payee and amount, back to 27 days before its date. An owner key decrypts
their `TxId`. Any key recomputes the tag for the dates within 6 days. Without an `EndToEndId`, the tag has the `TxId`, because the ID already shows the `UETR`.

**On the way.** A third digest in the tag would serve every key. But commit 3c61a0d takes such a memo for another payment, and would pay again.

**Later.** A [fingerprint](descriptive-data-changed-identity.md) lets a payment key recognize an export that also changes the text, a party, or the date by a week.

**Cost.** The search takes about 14 s per million entries in its period. A payment key cannot tell a daily order with one `EndToEndId`, text and amount from a new export, and refuses it; the owner key pays it.

**Tests.** `TestNewExportOfAnInterbankPaymentPaysNothingAgain`, `TestStandingOrdersArePaid`.
