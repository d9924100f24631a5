# `pay` refused a message whose text equals its `InstrId`

**Found by** an independent tester, who ran the same files through 6412435f and the new code. A payment with the `InstrId` `INV-1`, the remittance text `INV-1` and no `EndToEndId` made `pay` and `tx sign` refuse the whole message.

**Cause.** Its [second content digest](third-secondary-id.md) equaled the first, and a transfer cannot repeat a secondary ID.

**Fix.** A digest that the transfer already has is not added. It still recognizes an export with another `InstrId`.

**Test.** `TestRemittanceTextCanEqualTheInstructionID`.
