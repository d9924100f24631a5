# A transaction with a distant expiry was retried until the timeout

**Found by** a documented limit.

**How it showed.** After one 429, `tx submit` sent a transaction that expired in a year 55 times.

**Cause.** After a failed request, the client retried each refusal until the outcome or the expiry.

**Fix.** It stops at `expiry_too_far` if its own clock agrees and no node has answered `pending`. The status stays `unknown`, because those bytes can settle in a year.

**Test.** `TestDistantExpiryIsNotRetriedAfterAFailedRequest`.
