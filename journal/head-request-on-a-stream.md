# HEAD on a stream leaked its permit

- **Found by:** an independent test of the HTTP library's use.
- **Showed as:** after 512 such requests on keep-alive connections, every statement was refused until a restart.
- **Cause:** net/http discards the body of a response to HEAD, so no write failed, and it does not notice a closed connection once the next request has arrived.
- **Fix:** the stream ends after its headers.
- **Test:** `TestHeadRequestForAStreamEnds`.
