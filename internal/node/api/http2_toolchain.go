//go:build go1.27 && !http2legacy

package api

// From Go 1.27 on, x/net/http2 wraps the standard library unless the tag http2legacy is set. configureHTTP2 then cannot
// install its hooks, so the server would drop large requests and lack its limits on streams. This line fails the build.
var _ int = "with Go 1.27 or later, build with -tags http2legacy"
