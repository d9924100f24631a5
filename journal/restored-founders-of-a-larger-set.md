# Four restored founders forked the network

**Found by** an independent test of recovery.

**Symptom.** Four founders, by then 31% of the stake, were restored from their first backups. With every link up, they finalized another block 7, and all nodes halted.

**Cause.** Only sets of up to three validators waited for the dials of later validators. A larger set that replied in full won the race against their backoff.

**Fix.** Every first query that lacks current state waits until 1.5 s after the start. A proof that arrives between the two queries is stored too, so one
dialed founder stops all others: they need its reply.

**Remainder.** Founders that no dial reaches, as on new addresses, still fork. Their disks equal those of a network that never grew, and to demand a confirmation
would stop every such network at each reboot. It is a known issue, and the runbook asks for a current checkpoint.

**Cost.** A launch, or a reboot of two thirds of the stake, takes up to 1.5 s longer.

**Test.** `TestRestoredFoundersOfAnyNumberWaitForALaterValidatorsDial`.
