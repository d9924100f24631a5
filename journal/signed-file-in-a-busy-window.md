# `tx submit` sent a file without its lease after about 128 others

**Found by** a documented limit of [signed leases](first-payment-without-a-lease.md).

**How it showed.** A new export on another machine did not wait for the file, and both settled.

**Cause.** `tx submit` tried only the last page of lease IDs, had signatures for four pages, and otherwise continued.

**Fix.** It sends nothing, exits with 3, and says when to sign again. Waiting is no option, because the signature expires with the window. So that ordinary use does not reach that, a file has
signatures for 16 pages, and also uses the unused half of the earlier ones.

**Cost.** A signed file has 34 KB against 9. A member can submit at most 1,024 in 5 minutes. With 500 ms slots, 400 files in 40 parallel commands all settled, in 61 s against 21 s when most had no lease, in single runs on shared cores.

A [later fix](lease-ids-used-by-another-key.md) replaced the pages, and removed that limit.

**Tests.** `TestTxSubmitHasALeaseAfterAnotherKeyHasUsedTheFirstIDs`, `TestTxSubmitSendsNothingIfTheIDsOfItsLeasesAreUsed`. The latter replaces a test that required the payment.
