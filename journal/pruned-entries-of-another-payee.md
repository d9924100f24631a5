# A pruning node paid a new export again in a message with other payees

**Found by** an independent test of payments.

**How it showed.** A payment without an `EndToEndId` had settled 10 days ago, and was pruned. Its new export was refused alone, but settled beside payments to 20 accounts whose last entries were 35 days old.

**Cause.** The search kept only the first query that got `pruned`, which was that of any payee. If that payee had all entries of the 27 days, no row was refused.

**Fix.** It keeps every such query, and checks each row against those of its payer and of its own payee.

**Cost.** One more request per payee with pruned entries and such a payment.

**Test.** `TestPrunedExportInAMessageWithOtherPayeesPaysNothingAgain`.
