# A build with Go 1.27 dropped HTTP/2 requests

**Found by** a tester of version 5: `go-1-27-breaks-http2`. Over 90% of long messages lost their connection.

**Cause.** With Go 1.27, `x/net/http2` wraps the standard library unless the tag `http2legacy` is set. It then installs no entry in `TLSNextProto`, so the server had neither its limits on streams nor its mark for HTTP/2.

**Fix.** Without that tag, such a build fails with a message that names it. A server also refuses to start if the library has installed no hook.

**Tested** by hand with Go 1.27.0, since CI has only Go 1.26. The build without the tag fails. With it, the case's 200 messages of 422 lines all get 200, and the tests of `api`, `client` and `gateway` pass.
