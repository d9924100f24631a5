# `SubmitStream` withheld a settled result

- **Found by:** an independent test of the clients.
- **Showed as:** a settled transfer's handler ran 37 s late, when another transaction of its request had expired.
- **Cause:** the handlers ran only after the whole request's retries.
- **Fix:** each attempt hands over the transactions that it has finished.
- **Test:** `TestSubmitStreamHandlesAResultWhileItsRequestIsRetried`.
