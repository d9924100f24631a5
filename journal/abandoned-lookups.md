# Abandoned lookups blocked other members

**Found by** an independent test of the limits of the API.

**How it showed.** A client sent 300 lookups of scattered old IDs, and disconnected. Reads failed for another 32 to 54 s.

**Cause.** History read a batch for each ID, twice, and never checked whether the request had ended.

**Fix.** Both reads stop with the request's context. A read succeeds 1 s after the disconnection. Stopping only the second read left 24 s.

**Test.** `TestAbandonedLookupReadsNoBatch`.
