// Package explorer serves the static files of the web explorer, which reads the
// node's HTTP API from the browser.
package explorer

import (
	"embed"
	"io/fs"
	"net/http"
)

// contentSecurityPolicy allows only the node's own files and API. Trusted Types
// with no policy make the browser refuse to parse any string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the handler for api.Config.Explorer.
func NewHandler() http.Handler {
	staticFiles, _ := fs.Sub(embeddedFiles, "static") // Sub fails only for a malformed path.
	fileServer, mux := http.FileServerFS(staticFiles), http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		w.Header().Set("Referrer-Policy", "no-referrer")
		// A browser must not combine the modules of two versions after an upgrade.
		w.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(w, r)
	})
	return mux
}
