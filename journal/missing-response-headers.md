# Responses lacked `Retry-After` and `Marrow-Disputed`

**Found by** an independent check of clients' recorded requests.

**How it showed.** A GET handler's 503 had no `Retry-After`, and a disputed statement no `Marrow-Disputed`.

**Cause.** Huma writes a handler's error itself, and streams write their own headers.

**Fix.** Both paths set them.

**Test.** `TestRetryableProblemOfAHandlerHasRetryAfter`, `TestDisputedStreamsHaveTheHeader`.
