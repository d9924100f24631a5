# A late write to the digest store looked like a rollback

**Found by** `TestRandomFaults`, in one of 800 seeds. A sole validator with an intact disk recorded a rollback, and then refused the confirmation that its network needed.

**Cause.** A swap from digest D0 to D1 had failed, and was still on its way. The signer resumed the incarnation from D0, wrote a record with D0 and D2, and crashed before that swap.
Then D1 arrived, which no record had any more.

**Fix.** A signer that finds the predecessor's digest first repeats the swap to its record's. The late copy then fails, or has had the same effect.

**Safety.** The repeated swap is the one that the earlier process had sent for the same fsynced record, so the store reaches no new state. Every signature still follows a swap to a fresh digest, which only one copy of a disk can make.

**Not chosen.** A third digest in the record would change its format, and cover only one late write.

**Test.** `TestLateSwapDoesNotLookLikeARollback`. The seed passes with this change alone.
