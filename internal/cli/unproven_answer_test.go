package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
)

// interceptRequests puts handle in front of the fixture's node, and returns the flag for member-0's key.
func (f *reportingFixture) interceptRequests(handle func(http.ResponseWriter, *http.Request, http.Handler)) string {
	node := httputil.NewSingleHostReverseProxy(testnet.Must(url.Parse(f.node.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, node) }))
	f.Cleanup(proxy.Close)
	f.node.URL = proxy.URL
	keyPath := filepath.Join(f.TempDir(), "owner.key")
	testnet.Must(0, home.WriteSigningKey(keyPath, f.network.MemberKeys[0], ""))
	return " --key " + keyPath
}

func TestRefusedOperationIsUnknown(t *testing.T) {
	f := newReportingFixture(t)
	keyFlag := f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path != "/v1/transactions" {
			node.ServeHTTP(w, r)
			return
		}
		refusal := client.Result{Error: client.NewProblem(client.CodeUnauthorizedKey, "refused")}
		_ = json.NewEncoder(w).Encode(client.SubmitResponse{Results: []client.Result{refusal}})
	})
	newKey := f.network.DeriveKey("payments", 0).PublicKey().String()
	f.requireOutput(app.ExitUnknownOutcome, "member keys --json --add-payment-key "+newKey+keyFlag, `"status": "unknown"`)
}

func TestClientThatIsTooOldSendsNothing(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	minVersionPattern := regexp.MustCompile(`"min_client_version":\d+`)
	keyFlag := f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/transactions" {
			t.Error("the client sent a transaction")
		}
		r.Header.Set("Marrow-Client-Version", "1")
		response := httptest.NewRecorder()
		node.ServeHTTP(response, r)
		w.WriteHeader(response.Code)
		_, _ = w.Write(minVersionPattern.ReplaceAll(response.Body.Bytes(), []byte(`"min_client_version":255`)))
	})
	f.requireOutput(app.ExitUnknownOutcome, "transfer --to member-1 --amount 1"+keyFlag, "install a newer release")
	c := f.network.NewClient(client.Config{URLs: []string{f.node.URL}})
	_, err := c.Pay(t.Context(), f.network.MemberKeys[0], apitest.NewTransfers("a", 1), nil)
	apitest.AssertEqual(t, "problem code", client.GetCode(err), "client_too_old")
}

func TestSettledIDWithoutAVerifiableReceiptIsUnknown(t *testing.T) {
	for name, answer := range map[string]struct {
		status int
		body   any
	}{
		"invalid": {http.StatusOK, client.LookupResponse{Lookups: []client.Lookup{{ID: "a", Status: "settled"}}}},
		"pruned":  {http.StatusGone, client.NewProblem(client.CodePruned, "the ID is already used")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportingFixture(t)
			keyFlag := f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if r.URL.Path != "/v1/outcomes" {
					node.ServeHTTP(w, r)
					return
				}
				w.WriteHeader(answer.status)
				_ = json.NewEncoder(w).Encode(answer.body)
			})
			f.requireOutput(app.ExitUnknownOutcome, "transfer --json --id a --to member-1 --amount 1"+keyFlag, `"status": "unknown"`)
			f.runCommand(app.ExitUnknownOutcome, "receipt member-0 a")
		})
	}
}

func TestRepeatWithARemovedKeyReportsTheOutcome(t *testing.T) {
	f := newReportingFixture(t)
	f.network.StartFinalizing()
	flags, newKey := " --json --key "+f.writeKey(f.network.MemberKeys[0]), f.network.DeriveKey("owner", 0)
	commands := []string{
		"transfer --id rent --to member-1 --amount 5", "member keys --id rotation --new-owner-key " + f.writeKey(newKey),
	}
	for _, expected := range []string{`"status": "settled"`, `"repeated": true`} {
		for _, command := range commands {
			f.requireOutput(app.ExitSuccess, command+flags, expected)
		}
	}
	f.requireOutput(app.ExitUnknownOutcome, "transfer --id fee --to member-1 --amount 5"+flags, "unauthorized_key")
	f.requirePaidAmount(5_00)
}
