# `SubmitStream.Wait` panicked beside `Send`

- **Found by:** an independent test of the clients.
- **Showed as:** 16 goroutines that each called `Send` and `Wait` crashed the process with transfers in flight.
- **Cause:** a `sync.WaitGroup` was reused while a `Wait` ran. It also made `Wait` wait for later transactions.
- **Fix:** each request closes a channel after its own handlers and the previous request's. `Wait` reads the latest one.
- **Test:** `TestSubmitStreamWaitsOnlyForEarlierTransactions`.
