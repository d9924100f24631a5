# A valid message was refused while a killed run's payment settled

**Found by** an independent test of payment files. `pay` exited with 1, and advised to split the message.

**Cause.** An `EndToEndId` of two payments got its receipt after the lookup of the IDs, and before that of the aliases.

**Fix.** Before it refuses a message for an alias, `pay` looks up the unpaid IDs again, and repeats its checks if one has a receipt.

**Cost.** One more lookup per row of such a refused message.

**Test.** `TestMessageIsPaidIfItsSharedEndToEndIDSettlesDuringTheChecks`.
