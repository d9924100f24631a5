# `tx submit` gave two remedies for a partly paid file

**Found by** an independent test of payments.

**How it showed.** It printed "sign the others again" and "Submit the file again". The latter only repeats the error.

**Cause.** Every error after the lookup got the advice for a timeout.

**Fix.** A partial repeat keeps only its own advice, whether a lookup or the node finds it. The exit code stays 3.

**Cost.** None.

**Test.** `TestPartlyPaidSignedFileHasOneRemedy`.
