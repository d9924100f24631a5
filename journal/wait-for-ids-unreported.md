# The status named no cause while payments waited for IDs

**Found by** a review of the promises.

**Symptom.** While the quorum needed a validator without the old IDs, all blocks were empty. The other nodes were ready, and their status had no waiting reason and no warning.

**Cause.** The diagnosis looked only at the node's own IDs and at the timing of blocks, and [empty blocks](pending-payment-stalled-finality.md) are on time.

**Fix.** While leaders order no batch for that reason, the status has the warning `waiting_for_ids`, with the largest such validators and their members. An alert follows it.

**Cost.** None while every validator has the IDs.

**Tests.** `TestStatusNamesTheValidatorsWhoseIDsPaymentsWaitFor`, and `missing_ids_test.go` in the simulator.
