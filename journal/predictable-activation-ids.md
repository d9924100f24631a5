# A payment key blocked its member's validators

**Found by** a reading of the ledger, and confirmed by an independent test.

**How it showed.** A payment key sent transfers with the IDs `activate:5:0` to `activate:5:1023`. The validator stayed `pending`, also after the key's revocation.

**Cause.** A node derived the IDs of its activation and its version signal from its index and the height, and all keys of a member share one namespace.

**Fix.** The node appends a digest of its transport key's signature of that ID. Reserving the prefixes would not have helped chains of version 3, whose
signals a payment key could block in the same way. It costs one signature per operation.

**Test.** `TestUsedIDsDoNotBlockAnActivation`.
