# A successor refused every payment with an old EndToEndId

**Found by** an independent test of the procedures.

**How it showed.** A pacs.008 payment with a new `UETR` was refused as `pruned`, because another had used its `EndToEndId` on the predecessor.

**Cause.** The fallback to the `UETR` needs a receipt, and a successor inherits only the digests of IDs.

**Fix.** For each payment with a `UETR` or `TxId`, the export also writes three [markers](../docs/successor.md#format) as used IDs. `pay` falls back if they show that the `EndToEndId` went to such a payment, and not to this one.

**On the way.** Falling back after any `pruned` would pay the predecessor's own payment again. Dates cannot tell two payments of one day apart.

**Cost.** 45 bytes per such payment in `genesis-ids.bin`, and one lookup per reuse. A genesis that commit 3c61a0d has exported has no markers, and a node that has pruned the receipt has none either: both still refuse.

**Test.** `TestSuccessorPaysOnlyNewPaymentsWithAnOldEndToEndID`.
