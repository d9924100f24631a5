# Unread responses exhausted memory and blocked probes

- **Found by:** an independent test of the clients and the API.
- **Showed as:** two HTTP/2 connections without a token and with a window of 0 took about 1 GiB. 256 unread genesis downloads made `/healthz` answer 429.
- **Cause:** net/http sends a small response after the handler has returned, so it waited outside every limit. A large one held its permit until the
  write timeout, and the probes shared that limiter.

| Option | Verdict |
| --- | --- |
| Fewer streams per connection | Not built. A Go client at that limit dials once per request, and more connections defeat it. |
| A share per client | Not built. Members share the token, and behind a proxy the address. |
| Abort the longest stalled request when another needs what it holds | Chosen. It needs no identity, and aborts nothing without contention. |

- **Fix:** every request flushes inside its handler, and `stallMonitor` knows which wait for their clients. It bounds their count and bytes, and frees the permit of a stalled
  one for every route, `/metrics` and streams too. Connections without a token have lower bounds, and the probes have no limiter. The two connections now raise the peak from 39 to 75 MiB.
- **On the way:** an independent test showed that a steady reader at 128 KiB/s was aborted, because TCP reopens its window in large steps. Bytes that a
  client has read now earn it up to 10 s (`TestReaderThatIsAheadOfTheMinimumRateKeepsItsDownload`).
  The first version also bounded the waiting holders of a permit to 4,096. At 8,000 requests/s on two cores, the responses of one block waited for each other,
  and 780 were aborted in one of three runs (`TestLateResponsesToAdmittedSubmissionsAreNotAborted`).
- **Cost:** one more empty frame per HTTP/2 response, and [more memory](../docs/performance.md#cost-of-the-fixes-in-protocol-version-4) for single requests at a high rate. Under contention, a client slower than 64 KiB/s loses its request.
- **Tests:** `TestConnectionThatReadsNoRefusalsIsClosed`, `TestUnreadResponsesDoNotBlockOtherRequests`.
