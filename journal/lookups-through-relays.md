# A pruning validator refused payments in a non-transitive partition

**Found by** a tester of version 5 (`record/pruning-node-ignores-relays`). A validator without a direct link to three archive nodes answered `history_incomplete` to other members' payments.

**Cause.** Ingress first asks the keepers whether an ID is used. [Only the attestation](attestations-through-relays.md) after that lookup used relays.

**Fix.** Lookups and their responses take the same paths, and a silent keeper is probed after a failed lookup too. A response has at most about 1.2 MiB, so its limit falls from 8 to 2 MiB, which fits an envelope.

**Why it needs version 6.** A relay of 6412435f blocks the sender of an envelope with a lookup response.

**Remains.** Reads of pruned blocks and statements need direct connections to the archive nodes, as observers do.

**Test.** `TestLookupCrossesTheThirdSiteOnceEveryRelayKnowsItsResponse`.
