# A transfer of commit 3c61a0d still confirmed a payment with other details

**Found by** the documented limits of [an earlier fix](released-tag-confirmed-a-similar-payment.md).

**How it showed.** That release paid a message with structured remittance data. One without it got `ACSC` if it had the same `UETR`, or if it was sent while the first was in flight.

**Cause.** An equal `UETR` skipped the comparison of details, and nothing compared those of the receipt that a submission returned.

**Fix.** `pay` and `tx submit` check each receipt against its block after sending too, and report a row as unknown until then. With an equal `UETR`, the owner key needs equal details, and any other key details of equal length.

**No fix exists for the rest.** In history A, that release has paid a message with a purpose. In history B, it has paid the same message without one. It signs neither purposes nor tax data, so the ledgers are equal, and in B the message
without a purpose is a plain repeat, which must be confirmed. A key that cannot decrypt sees equal ledgers whenever the two details have one length.

**Cost.** A message's run reads its blocks. 10,000 payments took 2.6 to 4.8 s against 2.4 to 3.7 s, in three alternating runs on a crowded machine. A repeat of an old message under another `MsgId` can need `--id-element`.

**Tests.** `TestPaymentThatCommit3c61a0dHasInFlightConfirmsNoOther`, `TestPaymentIsUnknownUntilItsBlockIsRead`, and the two `TestUETROfCommit3c61a0d` tests.
