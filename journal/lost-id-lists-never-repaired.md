# Lost ID lists were neither reported nor copied again

- **Found by:** an independent test of the operator's tools. Three validators reported a complete history, and an erased one could not copy the IDs from them.
- **Cause:** the status and the import looked only at the private ID runs, and the import ran only while the node lacked its own member's IDs.
- **Fix:** pruned heights without a list count as missing IDs, and are imported after any block.
- **Test:** `TestLostIDListsAreReportedAndCopiedAgain`.
