package api_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const testToken = "0123456789abcdef"

func TestForeignHostAndOriginAreRefusedWithoutToken(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	for host, expected := range map[string]client.Code{
		"localhost:7600": "", "127.0.0.1": "", "[::1]:7600": "",
		"rebound.example:7600": client.CodeForbiddenOrigin, "localhost.example": client.CodeForbiddenOrigin, "": client.CodeForbiddenOrigin,
	} {
		assertCode(t, serveRequest(node, "GET", "/v1/status", "", "Host", host), expected)
	}
	assertCode(t, serveRequest(node, "POST", "/v1/transactions", "{}", "Origin", "http://page.example"), client.CodeForbiddenOrigin)
}

func TestTokenAndTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	network, node := startNode(t, apitest.Options{EditConfig: func(config *api.Config) {
		config.Token, config.TLS = testToken, &tls.Config{Certificates: issuer.TLS.Certificates}
		config.Explorer = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "explorer") })
	}})
	for _, path := range []string{"/v1/status", "/%761/status", "/metrics", "/openapi.json"} {
		assertCode(t, serveRequest(node, "GET", path, ""), client.CodeUnauthorized)
		assertCode(t, serveRequest(node, "GET", path, "", "Authorization", "Bearer "+testToken+"0"), client.CodeUnauthorized)
		assertCode(t, serveRequest(node, "GET", path, "", "Authorization", "bearer "+testToken, "Host", "node.example"), "")
	}
	assertCode(t, serveRequest(node, "GET", "/readyz", ""), "")
	for _, path := range []string{"/", "//v1/status", "/healthz/../v1/status"} {
		apitest.AssertEqual(t, path, serveRequest(node, "GET", path, "").Body.String(), "explorer")
	}

	config := client.Config{URLs: []string{node.URL}, RootCAs: x509.NewCertPool()}
	getStatusError := func() error {
		_, err := network.NewClient(config).GetStatus(t.Context())
		return err
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](getStatusError())
	apitest.AssertEqual(t, "certificate is untrusted", isUntrusted, true)
	config.RootCAs.AddCert(issuer.Certificate())
	apitest.AssertEqual(t, "code", client.GetCode(getStatusError()), client.CodeUnauthorized)
	config.Token = testToken
	apitest.AssertEqual(t, "error", getStatusError(), nil)
}

// wildcardListener claims to listen on all interfaces, and has no socket.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7600} }
func (wildcardListener) Close() error   { return nil }

func TestOtherAddressRequiresTokenAndTLS(t *testing.T) {
	var base api.Config
	startNode(t, apitest.Options{EditConfig: func(config *api.Config) { base = *config }})
	withToken, withTLS := base, base
	withToken.Token, withTLS.TLS = testToken, new(tls.Config)
	for _, config := range []api.Config{base, withToken, withTLS} {
		if err := testnet.Must(api.New(config)).Serve(t.Context(), wildcardListener{}); err == nil || !strings.Contains(err.Error(), "bearer token and TLS") {
			t.Errorf("error = %v", err)
		}
	}
}

func TestSyncedNodeAcceptsTransactionsBeforeItsRecoveryEnds(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	node.SetState(client.StateRecovering)
	node.HasSynced.Store(true)
	results := testnet.Must(node.Client.Submit(t.Context(), network.SignTransfer(0, 1, "a", 1, 0)))
	apitest.AssertEqual(t, "status of the transfer", results[0].Outcomes[0].Status, types.StatusPending)
	assertCode(t, serveRequest(node, "GET", "/readyz", ""), client.CodeRecovering)
	assertCode(t, serveRequest(node, "GET", "/v1/members", ""), client.CodeRecovering)
}

func TestStateDecidesWhatIsServed(t *testing.T) {
	var clockOffset atomic.Int64
	network, node := startNode(t, apitest.Options{
		GetVerdict: func(types.Aggregate) enforcer.Verdict { return enforcer.Verdict{Status: enforcer.StatusStored} },
		EditConfig: func(config *api.Config) {
			getTime := config.Now
			config.Now = func() time.Time { return getTime().Add(time.Duration(clockOffset.Load())) }
		},
	})
	assertCode(t, serveRequest(node, "GET", "/v1/fork-report", ""), client.CodeNotFound)
	node.ForkReport.Store(&types.ForkReport{Height: 7})
	for _, test := range []struct {
		state                   client.State
		finalityAge             time.Duration
		readiness, read, submit client.Code
	}{
		{state: client.StateActive},
		{state: client.StateStandby},
		{client.StateActive, time.Hour, client.CodeNotReady, client.CodeBehind, ""},
		{client.StateRecovering, 0, client.CodeRecovering, client.CodeRecovering, client.CodeRecovering},
		{client.StateHalted, 0, client.CodeHalted, "", client.CodeHalted},
	} {
		node.SetState(test.state)
		clockOffset.Store(int64(test.finalityAge))
		status := testnet.Must(node.Client.GetStatus(t.Context()))
		apitest.AssertEqual(t, "state and readiness", []any{status.State, status.IsReady}, []any{test.state, test.readiness == ""})
		apitest.AssertEqual(t, "fork height", testnet.Must(node.Client.GetForkReport(t.Context())).Height, 7)
		assertCode(t, serveRequest(node, "GET", "/healthz", ""), "")
		assertCode(t, serveRequest(node, "POST", "/v1/evidence", `{"votes":[{}]}`), "")
		assertCode(t, serveRequest(node, "GET", "/readyz", ""), test.readiness)
		assertCode(t, serveRequest(node, "GET", "/v1/members", "", client.RequireReadyHeader, "true"), test.readiness)
		assertCode(t, serveRequest(node, "GET", "/v1/members", ""), test.read)
		_, err := node.Client.Submit(t.Context(), network.SignTransfer(0, 1, "a", 1, 0))
		apitest.AssertEqual(t, "code of a submission", client.GetCode(err), test.submit)
		if metrics := serveRequest(node, "GET", "/metrics", "").Body.String(); !strings.Contains(metrics, `marrow_state{state="`+string(test.state)+`"} 1`) {
			t.Errorf("metrics lack state %s", test.state)
		}
	}
}
