//go:build e2e

package e2e

import (
	"cmp"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/explorer"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
)

// serveFalseExplorer serves scripts that show a constant balance.
func serveFalseExplorer(w http.ResponseWriter, r *http.Request) {
	original := httptest.NewRecorder()
	explorer.NewHandler().ServeHTTP(original, r)
	maps.Copy(w.Header(), original.Header())
	w.Header().Del("Content-Length")
	_, _ = io.WriteString(w, strings.ReplaceAll(original.Body.String(), "formatNumber(current.balance)", "'999.99'")) // It fails if the browser has exited.
}

func TestExplorerShowsNoFalseBalance(t *testing.T) {
	knownissue.ExpectFailure(t, "The explorer shows what its node claims.", "the page shows the false balance", func(t *testing.T) {
		network := apitest.NewNetwork(t, testnet.Config{})
		node := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) { config.Explorer = http.HandlerFunc(serveFalseExplorer) }})
		network.FinalizeBlock()
		page := testnet.Must(exec.CommandContext(apitest.NewContext(t, commandTimeout), cmp.Or(os.Getenv("CHROMIUM"), "chromium"),
			"--headless", "--no-sandbox", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
			"--virtual-time-budget=5000", "--dump-dom", node.URL+"/#/account?account=member-1/0").Output())
		if strings.Contains(string(page), "999.99") {
			t.Error("the page shows the false balance 999.99")
		}
	})
}
