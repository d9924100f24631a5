# A downgrade hid a store from a confirmation

**Found by** a tester, on real processes. A validator with 40% went back to 6412435f, and got a directory store there. That store failed, and the operator removed it from
`config.toml`, upgraded again and confirmed. The node asked about no store. A snapshot of the home then resumed the registered incarnation beside the repaired store, and forked the ledger.

**Cause.** 6412435f neither updates nor deletes `data/watermarks-stores`, so the list looked complete.

**Fix.** The last 8 bytes of each digest are a constant. 6412435f replaces the digest with a random one at each start, and a record with such a digest adds `unknown` to the list.

| Alternative | Why not |
| --- | --- |
| A new version of the record | Every downgrade would need a restore, and so a registration. |
| The incarnation's ID in the list | A move to a store keeps the ID, and a crash between the two files would look like a downgrade. |

**Cost.** A digest has 192 random bits in place of 256.

**Test.** `TestRecordOfAReleaseWithoutStoreListsAsksUntilItIsRegistered`, with a mutant.
