# Any key of a member could use up the lease IDs of `tx submit`

**Found by** a documented limit of [approved files](approved-file-without-a-lease.md).

**How it showed.** One transaction of 1,024 rejected transfers made `tx submit` refuse every file for 5 minutes, or every approved file with a deadline on one day. The key needed no right to spend.

**Cause.** Every file had signatures for some of the same 1,024 IDs.

**Fix.** A file has signatures for 8 random paths of 16 IDs in the [tree](../docs/formats.md#leases) of its window, which has over 10^10 IDs. The paths follow from the lease's memo, which has a random part and is unknown until the file is submitted.
The limits of 1,024 files per 5 minutes and per day are gone.

**What a member's key can still do.** It can use any ID that it knows, including those of the payments, and can write leases that other runs read and wait for. The ledger gives all keys of a member one namespace. The owner removes such a key.

**Cost.** A reader looks up about 1,050 IDs instead of 770, and 4 more per used ID. A signed file has 24 KB against 34.

**Tests.** `TestTxSubmitHasALeaseAfterAnotherKeyHasUsedTheFirstIDs` replaces the test with 640 used IDs by one with 1,280. `TestTxSubmitSendsNothingIfTheIDsOfItsLeasesAreUsed` now uses the file's own IDs.
