# `POST /v1/balances` accepted 50,001 accounts

- **Found by:** an independent test of the clients and the API.
- **Cause:** only the commas were counted, with one to spare for `height`.
- **Fix:** the handler checks the count, as those of transactions and IDs do.
- **Test:** `TestBalancesBeyondTheLimitAreRefused`.
