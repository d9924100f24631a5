# A confirmation was noticed late

**Found by** the simulator: a validator completed its query 4 slots after a third of the stake had been confirmed.

**Cause.** Only a repeated query showed a confirmation, and those are limited to 64 per slot. Among 640 validators, each is asked once in 11 slots, which exceeds the deadline.

**Fix.** A confirmed process handles each node's last query again, under rule 14 like any query.

**Cost.** One reply per node and confirmation.

**Test.** `TestConfirmationsReachWaitingQueriesAtOnce`.
