# Unread responses without a body exhausted memory

**Found by** an independent test of the limits of the API.

**How it showed.** Connections without the token each sent 60,000 `HEAD` requests and read nothing. Six took 1,140 MiB.

**Cause.** Only the writes of handlers counted. The HTTP/2 library writes headers after the handler has returned, and refuses malformed requests without one.

**Fix.** The write scheduler, which sees every stream, counts them: 2,048 before an authorization, and 131,072 in all. The same run peaks at 100 MiB.
Counting in the handler would have missed the library's own refusals.

**Cost.** While that limit is exhausted, a browser cannot load the explorer's files in parallel.

**Test.** `TestConnectionThatReadsNoRefusalsOfMalformedRequestsIsClosed`.
