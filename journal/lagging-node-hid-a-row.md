# A lagging node hid the row of a pacs.008

**Found by** an independent tester, by reading. `pay` repeated old lookups only for several payments, and `tx submit` never did. The ledger enforces no [related ID](third-secondary-id.md), so a pacs.008 was paid after its row.

**Fix.** Both commands repeat the lookups of a file with related IDs at a current block, if they are over two slots old.

After a conflict, `tx submit` also advised to sign the other rows again, which pays a renumbered file twice. It now asks for correct IDs.

**Tests.** `TestLaggingNodeHidesNoRowOfAPacs008`, `TestPartlyPaidSignedFileBlocksNoOtherFile`.
