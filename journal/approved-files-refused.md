# Approved files were refused after 65,536 IDs

**Found by** an independent test of payments.

**How it showed.** Of 67 files of 1,024 rows, each signed for 7 days, the 66th was refused, also when it was signed again.

**Cause.** The state keeps a bounded number of approved IDs. Once it dropped some, it refused every deadline that a file with such an ID could have.

**Fix,** in version 4. That refusal is gone, because [validators now check every ID](id-paid-twice-through-a-dishonest-node.md) against their history. It has no further cost.

**On the way.** Bounding by the dropped files' real deadlines passes this case, but refuses files that are submitted out of order, and lets a later file repeat an ID.

**Test.** `TestApprovedFilesStayUsableAfterAnyNumberOfIDsAndApplyOnce`.
