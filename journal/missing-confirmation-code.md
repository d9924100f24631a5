# Nodes that had to confirm their disks showed no code

**Found by** an independent test of recovery.

**Symptom.** After a reboot of all, some validators completed their first query and waited for a view. The others needed their current state, and nothing was finalized.

**Cause.** A node offered the confirmation only while its own query lacked current state. Between the two queries there is none.

**Fix.** A node without current state also offers it between its queries, while finality is stalled.

**Cost.** The code can show briefly in a recovery that would end without it.

**Test.** `TestValidatorThatWaitsForAViewAcceptsAConfirmation`.
