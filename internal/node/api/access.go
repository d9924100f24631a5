package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/url"
	"strings"

	"marlowe.example/marrow/apitypes"
)

// buildHandler puts the access rules in front of the routes.
func (s *Server) buildHandler() http.Handler {
	crossOrigin, tokenHash := http.NewCrossOriginProtection(), sha256.Sum256([]byte(s.config.Token))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := r.URL.Path
		isProbe := path == "/healthz" || path == "/readyz"
		isProtected := strings.HasPrefix(path, "/v1/") || strings.HasPrefix(path, "/openapi") || path == "/metrics"
		w.Header().Set("X-Content-Type-Options", "nosniff")
		switch limitErr := checkConnectionLimit(w, r, isProbe || path == "/metrics"); {
		case limitErr != nil:
			s.writeProblem(w, limitErr)
		// Without a token, a web page could reach the API through DNS rebinding.
		case s.config.Token == "" && !isLoopbackAddress(r.Host):
			s.writeProblem(w, apitypes.NewProblem(apitypes.CodeForbiddenOrigin, "Host %.100q is not localhost or a loopback address", r.Host))
		case crossOrigin.Check(r) != nil:
			s.writeProblem(w, apitypes.NewProblem(apitypes.CodeForbiddenOrigin, "cross-origin %s requests are not allowed", r.Method))
		case isProtected && s.config.Token != "" && !hasToken(r, tokenHash):
			w.Header().Set("WWW-Authenticate", "Bearer")
			s.writeProblem(w, apitypes.NewProblem(apitypes.CodeUnauthorized, "the bearer token is missing or wrong"))
		case isProtected:
			markAuthorized(r)
			s.mux.ServeHTTP(w, r)
		case isProbe:
			s.mux.ServeHTTP(w, r)
		case s.config.Explorer != nil:
			s.config.Explorer.ServeHTTP(w, r)
		default:
			s.serveUnknownRoute(w, r)
		}
	})
}

func getHostname(address string) string { return (&url.URL{Host: address}).Hostname() }

func isLoopbackAddress(address string) bool { return apitypes.IsLoopbackHost(getHostname(address)) }

// hasToken compares hashes, so that its time does not depend on the token's length.
func hasToken(r *http.Request, expectedHash [sha256.Size]byte) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	actualHash := sha256.Sum256([]byte(token))
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(actualHash[:], expectedHash[:]) == 1
}

func (s *Server) serveUnknownRoute(w http.ResponseWriter, r *http.Request) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); strings.HasPrefix(pattern, method) && method != r.Method {
			w.Header().Set("Allow", method)
			s.writeProblem(w, apitypes.NewProblem(apitypes.CodeMethodNotAllowed, "%.100q requires method %s", r.URL.Path, method))
			return
		}
	}
	s.writeProblem(w, apitypes.NewProblem(apitypes.CodeNotFound, "%.100q is not a path of the API; see /openapi.json", r.URL.Path))
}
