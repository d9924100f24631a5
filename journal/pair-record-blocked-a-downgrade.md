# The record of a pair kept a host from going back to 6412435f

**Found by** a tester, on real processes. Under protocol version 5, an upgraded host met a second host of its key, whose address the ledger lacked. 6412435f then refused its data with `decode the stored proofs: input has 13 trailing bytes`.

**Cause.** The fix in [pair-ended-during-a-wait.md](pair-ended-during-a-wait.md) appended the record to the proofs that are stored with the watermarks.

**Fix.** Those proofs only say that a record exists, by an empty entry in the list of lost proofs, which 6412435f skips. A record whose file is deleted counts as one of the own key, and ends only by later blocks.

**Limit.** The list can then have seven entries, which 6412435f refuses. That takes two starts from damaged disks, and lasts until the node has the lost blocks again.

**Test.** `TestStoredProofsOfAnUnlistedPairKeepTheLayoutOf6412435f`. The tester's script now returns to 6412435f.
