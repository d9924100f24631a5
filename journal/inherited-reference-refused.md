# A successor refused a payment whose other reference was any old ID

**Found by** an independent test of clients.

**How it showed.** The predecessor had paid a row `1`. Every message with the `InstrId` 1 exited with 3, for good.

**Cause.** The lookup of another reference failed as `pruned`, and no marker showed the amount under a plain ID.

**Fix.** Each settled transfer has a marker of its ID and amount. An inherited reference refuses a payment only with that amount, and with exit code 1. An inherited `UETR`, or any reference after a genesis of commit 3c61a0d, refuses it whatever the amount.
A payment with only a `TxId` that a customer has used now gets its fallback ID too.

**Cost.** For about 660,000 transfers, the export took 7.4 to 8.7 s against 6.0 to 6.2 s, in three alternating runs. `genesis-ids.bin` has 30.8 MB against 19.9 MB.

**Test.** `TestSuccessorComparesTheAmountOfAnInheritedReference`.
