# A node that missed a new transport key stayed out

**Found by** an independent test of recovery.

**Symptom.** A validator was down while its peers replaced their transport keys. It never connected again, and a quorum that needed it finalized nothing.

**Cause.** It accepted only the keys of its own ledger, and only the holders of the new keys had the block that lists them.

**Fix.** While a node syncs at its start, or reaches no quorum, it connects to an unlisted key that answers at a listed address, as a sync source. It sends only presences and requests for finalized
history, and drops all but presences and the responses. The ordinary sync verifies those. Once the ledger lists the key, the connection is replaced. The other side needs no change.

Accepting the replaced key would admit its thief. Accepting unlisted dialers would let any host send large responses.

**Cost.** In the four-validator case, the stale node was `active` 1.5 s after its start. A node whose peers have all changed their addresses too still needs a checkpoint.

**Tests.** `TestSyncSourceOnlyServesHistoryUntilItsKeyIsListed`, `TestSyncSourceIsConnectedOnlyWhileItIsNeeded`, `TestOnlyNodesWithoutAQuorumAcceptSyncSources`.
