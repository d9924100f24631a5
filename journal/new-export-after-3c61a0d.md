# A payment of commit 3c61a0d was paid again, or confirmed another

**Found by** a documented limit, and a review.

**How it showed.** An export with a new `UETR` and a date a week later, or another text, settled twice. A payment without `AddtlRmtInf` got `ACSC` from one with it.

**Cause.** That release's transfers have no fingerprint, and their tag omits the `TxId` beside a `UETR`, structured text, the purpose and tax data.

**Fix.** The owner key recomputes the tag from the paid details to learn their date. Any other key refuses if the transfer has its `EndToEndId` as the ID, or its tag with a date up to
27 days earlier. For a block of version 3, the owner key compares the details before it confirms.

**Still open.** A key that cannot read the details has nothing to compare if the transfer is under its `UETR` and the text has changed. It recognizes such a transfer by the last byte of its nonce,
which fails for 1 in 256. That release signed the same fields for a payment with and without `Purp` or `Tax`, so no key can tell them apart. Refusing both would refuse every repeat of a file from before the upgrade.

**Cost.** For 27 days after the upgrade, a weekly order with one `EndToEndId` and amount needs the owner key. That key reads the blocks of a repeated message of version 3.

**Tests.** `TestNewExportOfAPaymentOfCommit3c61a0dPaysNothingAgain`, `TestPaymentOfCommit3c61a0dDoesNotConfirmOneWithoutItsStructuredText`.
