# An upgrade ended the incarnation of a home that was restored long before

**Found by** a tester, on real processes. A validator with half of the stake was rolled back with this release's `marrow restore`, and registered under 6412435f.
Its next upgrade made it a candidate. With 10% of the stake down, finality waited.

**Cause.** 6412435f does not delete `data/watermarks-restored`.

**Fix.** That file counts only beside the rollback marker, which 6412435f deletes at the registration. A start deletes it in either case.

**Cost.** Two more `stat` calls per start.

**Test.** `TestRestoreMarkerOfARegisteredRecordIsIgnored`.
