# Clients without the token used up the limit of large headers

**Found by** an independent test of the clients.

**How it showed.** During 1,000 unfinished requests for a static file, the node closed each connection that had the token and a cookie of 5 kB.

**Cause.** Headers counted against one limit, before the check of the token.

**Fix.** Requests without the token have their own limit of 16 MiB.

**Cost.** Two hashes for a request with over 4 KiB of headers.

**Test.** `TestLargeHeadersWithoutTheTokenDisplaceNoMember`.
