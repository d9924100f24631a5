# The replacement of a vote key halted finality while one validator was down

**Found by** an independent test of the core.

**Symptom.** One of three equal validators was down, and another replaced its vote key. The new node stayed `recovering`, although no process had restarted.

**Cause.** The old key's current state left the set, and the new key began recovery like a rebooted one.

**Fix.** A [joining validator with current state](recovery-in-an-ended-era.md) keeps it at its activation. It still runs both queries, and with a third of the stake the check for another host.
It has no current state if it was connected to another instance of its key: both would otherwise become `active` on the two sides of a partition.

**Cost.** Two unregistered hosts of a new key with a third of the stake that never reach each other, and are partitioned at the activation, can both become `active`. Such pairs were outside the guarantees before.

**Tests.** `TestNewVoteKeyNeedsNoMissingValidator` and `TestTwoHostsOfANewVoteKeyHaveNoCurrentState`.
