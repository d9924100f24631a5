# A syncing node withheld its evidence

**Found by** an independent test of the ledger, and a review of the code.

**How it showed.** A restored node answered `convicted` while it synced to its checkpoint's era. The offender then withdrew, and was paid in full.

**Cause.** Behind its checkpoint, the node dropped all but sync messages, and records travel only on request. Stray votes had the same gap in every
node that is far behind or halted: views paced their forwarding, and finalized blocks their comparison, and such a node has neither. Votes in consensus messages
were also dropped beyond 64 per peer, or if a signer was not registered yet.

**Fix.** The enforcer's messages pass behind a checkpoint, since votes verify under any registry that lists their signers. A detached node sends evidence and stray
votes to random peers in each slot, and starts its vote checks at once. One peer per slot repeats them, because the node does not see the halves that blocks record
later. A peer's votes beyond the 64 are queued without the delay, and its latest 64 with unknown signers wait for the next registration.

Refusing input while the node syncs was rejected: a node can also fall behind after its answer.

**Cost.** Up to 12 messages per slot from a detached node that holds something.

**Tests.** `TestNodeBehindItsCheckpointDeliversWhatItHolds`, `TestDetachedNodeDeliversItsVotes`, `TestDetachedNodeFindsAHalfThatABlockRecordsLater`,
`TestManyVotesOfOnePeerAreAllChecked`, `TestVotesOfAKeyAreCheckedOnceItIsRegistered`.
