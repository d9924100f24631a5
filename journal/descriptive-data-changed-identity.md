# A new export with other descriptive data was paid again

**Found by** an independent test of the fixes to payment files. The first case was a regression from [the longer tag](tag-omitted-remittance-data.md).

**How it showed.** A pacs.008 payment was exported again with a new `UETR`, and without its `Purp` or with a structured address. It settled twice. `tx submit` paid
a new export with a later date that `pay` refused. A payment that added tax data to a settled one, with the same `MsgId`, got `ACSC` and was not paid.

**Cause.** One digest decided both whether a payment is certainly the settled one, and whether it certainly is not. `tx submit` compared only whole memos.
Equal details counted as proof, although they lack the purpose and tax data.

**Fix.** The tag still confirms. Whether a payment may be a new export follows from a fingerprint without descriptive data, which is the prefix of the nonce of its details.
Every key reads it, and so does `tx submit`. A name or text shows another payment only if both have it. Equal details confirm only a payment whose tagged elements they all have.

**On the way.** The memo has no room: commit 3c61a0d pays again after a third digest, and shorter digests would collide. A field in the plaintext would not serve payment keys.

**Cost.** A payment key refuses a second payment with the same `EndToEndId`, accounts, date and amount if only one of the two has some name or text; the owner key compares the others.
The owner key too needs `--id-element` for the outcome of a payment with a purpose or tax data that commit 3c61a0d has made. That release's transfers have no fingerprint, and are compared by tag and details.

**Tests.** `TestChangedOptionalElementNeitherRepeatsNorConfirmsAPayment`, `TestNewExportWithOtherReferencesIsRefusedByEveryKeyAndCommand`,
`TestPaymentWithTaxDataIsNotConfirmedByOneWithout`, `TestLabeledDetailsNeverRepeatANonce`.
