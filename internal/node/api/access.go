package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"net/http"
	"net/url"
	"strings"

	"marlowe.example/marrow/apitypes"
)

// buildHandler puts the access rules in front of the routes.
func (f *Front) buildHandler() http.Handler {
	crossOrigin, tokenHash := http.NewCrossOriginProtection(), sha256.Sum256([]byte(f.access.Token))
	metricsTokenHash := sha256.Sum256([]byte(f.access.MetricsToken))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := r.URL.Path
		isProbe := path == "/healthz" || path == "/readyz"
		isProtected := strings.HasPrefix(path, "/v1/") || strings.HasPrefix(path, "/openapi") || path == "/metrics"
		w.Header().Set("X-Content-Type-Options", "nosniff")
		switch limitErr := checkConnectionLimit(w, r, isProbe || path == "/metrics"); {
		case limitErr != nil:
			f.writeProblem(w, limitErr)
		// Without a token, a web page could reach the API through DNS rebinding.
		case !f.access.hasCredential() && !isLoopbackAddress(r.Host):
			f.writeProblem(w, apitypes.NewProblem(apitypes.CodeForbiddenOrigin, "Host %.100q is not localhost or a loopback address", r.Host))
		case crossOrigin.Check(r) != nil:
			f.writeProblem(w, apitypes.NewProblem(apitypes.CodeForbiddenOrigin, "cross-origin %s requests are not allowed", r.Method))
		case path == "/metrics" && f.access.MetricsToken != "" && hasToken(r, metricsTokenHash):
			markAuthorized(r)
			f.mux.ServeHTTP(w, r)
		case isProtected && f.access.requiresCertificate() && !hasClientCertificate(r):
			f.writeProblem(w, apitypes.NewProblem(apitypes.CodeUnauthorized, "the connection has no client certificate"))
		case isProtected && f.access.Token != "" && !hasToken(r, tokenHash):
			w.Header().Set("WWW-Authenticate", "Bearer")
			f.writeProblem(w, apitypes.NewProblem(apitypes.CodeUnauthorized, "the bearer token is missing or wrong"))
		case isProtected:
			markAuthorized(r)
			f.mux.ServeHTTP(w, r)
		case isProbe:
			f.mux.ServeHTTP(w, r)
		case f.access.Explorer != nil:
			f.access.Explorer.ServeHTTP(w, r)
		default:
			f.serveUnknownRoute(w, r)
		}
	})
}

// hasClientCertificate reports whether the TLS handshake of r has verified a client certificate.
func hasClientCertificate(r *http.Request) bool {
	accepted := getConnection(r.Context())
	if accepted == nil {
		return false
	}
	encrypted, isTLS := accepted.plaintext.Conn.(*tls.Conn)
	return isTLS && len(encrypted.ConnectionState().VerifiedChains) > 0
}

func getHostname(address string) string { return (&url.URL{Host: address}).Hostname() }

func isLoopbackAddress(address string) bool { return apitypes.IsLoopbackHost(getHostname(address)) }

// hasToken compares hashes, so that its time does not depend on the token's length.
func hasToken(r *http.Request, expectedHash [sha256.Size]byte) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	actualHash := sha256.Sum256([]byte(token))
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(actualHash[:], expectedHash[:]) == 1
}

func (f *Front) serveUnknownRoute(w http.ResponseWriter, r *http.Request) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := f.mux.Handler(&http.Request{Method: method, URL: r.URL}); strings.HasPrefix(pattern, method) && method != r.Method {
			w.Header().Set("Allow", method)
			f.writeProblem(w, apitypes.NewProblem(apitypes.CodeMethodNotAllowed, "%.100q requires method %s", r.URL.Path, method))
			return
		}
	}
	f.writeProblem(w, apitypes.NewProblem(apitypes.CodeNotFound, "%.100q is not a path of the API; see /openapi.json", r.URL.Path))
}
