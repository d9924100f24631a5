# Unfinished lookups blocked reads

**Found by** an independent test of the API.

**How it showed.** While 6,000 clients repeated lookups that they never finished, 7 to 9 of 10 balance reads failed.

**Cause.** A request held one of 256 permits while its body arrived, and lost it only after 1 s. Evidence and bulk balances had the same fault.

**Fix.** A body arrives under one of 16,384 permits for uploads. The request then takes the permit of its route. No read fails in the same run.

**Test.** `TestUnfinishedUploadsHoldNoPermitOfTheirRoute`.
