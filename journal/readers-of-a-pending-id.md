# A pending ID skipped the check of readers

**Found by** an independent test of payment files.

**How it showed.** While an ID was pending, `tx submit` sent a second signature whose details were encrypted to a replaced key. It settled, and that key read them.

**Cause.** All checks were skipped unless every ID was `unknown`, so that a repeat works after the signing key's removal.

**Fix.** The readers are checked unless every ID has a receipt. The refusal has exit code 3, because the first signature may still settle.

**Cost.** One more request.

**Test.** `TestPendingIDDoesNotSkipTheCheckOfReaders`.
