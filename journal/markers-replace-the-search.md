# A successor paid unusual rewrites again, and refused ordinary IDs

**Found by** a documented limit, and a review.

**How it showed.** A successor paid `1001` after its predecessor's `1.001E3`, and an export whose `UETR` had replaced its `TxId`. It refused `10:30`, and `Mar-27` after a `2027-03` of another amount.
It and a pruning node paid an ID again that had lost its digits after the 15th.

**Cause.** Without entries, `pay` looked up a list of forms, and a used ID shows neither payee nor amount.

**Fix.** The export reads every block, so it writes the search's own keys as markers, with payee and amount, whichever client has paid. The forms are needed only after a genesis of commit 3c61a0d, and for pruned entries.
There, `pay` looks up the originals of up to 3 rounded digits, and refuses an ID that may have lost more.

**Still open** on a node that prunes without an archive. Of a block that is already pruned it has only the digests of the IDs, from which no payee, amount or other form follows. For later blocks, two designs were not built.
Nodes could add markers to the ID lists when they prune. But those lists must be equal on all nodes, and the keys depend on Unicode and encoding tables. `pay` could write each marker as a rejected transfer, which is 3 to 10 more items per payment.

The export cannot decrypt details, so the markers of a payment of commit 3c61a0d follow from its tag alone. As an independent test showed, every key on the successor therefore has
[the misses and refusals](fingerprint-in-its-own-stanza.md) of a payment key. Paying next week's order, as before this change, would also pay a new export with a later date.

A search [must also wait](changed-id-in-a-history-gap.md) for a failed archive or a backfill. The missing entries may hold the payment, so only such markers could answer without them.

**Cost.** For 230,000 transfers, of which 50,000 have numeric IDs and 60,000 are pacs.008 payments, the export took 4.0 to 4.5 s against 1.1 to 1.5 s, in three alternating runs. `genesis-ids.bin` has 15.2 MB against 8.8 MB.

**Tests.** `TestSuccessorComparesIDsAndExportsLikeItsPredecessor`, `TestRewrittenIDOfAPrunedEntryPaysNothingAgain`.
