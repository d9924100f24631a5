# A message with a conflicting ID paid an invoice twice

**Found by** an independent tester, in `reports/partly-paid-message-pays-twice`. An exporter numbered its `EndToEndId` by position, and the second export had a further invoice at its top.

**Cause.** Only a table was refused for a conflict. In a message, the last old invoice had a new ID, and was sent.

**Fix.** `Run.WithholdAfterConflict` sends nothing new if an ID is used for other content, on the ledger or in the same message. Paid payments keep their status, and the others are `PDNG`, since another run may pay them.
A payer often cannot edit a message, so `--confirm-new` releases single payments. A true repeat still blocks nothing.

A lagging node could hide the conflict of a table too. So `pay` repeats its lookups at a current block if they are over two slots old. Waiting always would cost each file a slot, so a conflict with a payment of the last two slots can still be missed.

**Tests.** `TestLaggingNodeHidesNoConflictOfAFile`, `TestNoCommandPaysARepeatOrAFileWithAConflict`, `TestConfirmedRowOrPaymentIsSentBesideItsLookalike`.
