package gateway

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestOnlyProbesNeedNoCredential(t *testing.T) {
	n := startNetwork(t)
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	ownCertificate, authorities := newClientCertificate()
	foreignCertificate, _ := newClientCertificate()
	for _, gatewayToken := range []string{testToken, ""} {
		hub := n.startGateway(0, func(config *Config) {
			config.Token = gatewayToken
			config.TLS = &tls.Config{Certificates: issuer.TLS.Certificates, ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: authorities}
		})
		getStatus := func(path, token string, certificate *tls.Certificate) int {
			transport := issuer.Client().Transport.(*http.Transport).Clone()
			defer transport.CloseIdleConnections()
			transport.TLSClientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
			request := testnet.Must(http.NewRequest(http.MethodGet, strings.Replace(hub.url, "http", "https", 1)+path, nil))
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := transport.RoundTrip(request)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		}
		expectedWithoutToken := map[string]int{testToken: 401, "": 200}[gatewayToken]
		for _, path := range []string{"/v1/balances", "/v1/inbox", "/metrics", "/openapi.json"} {
			actual := [...]int{
				getStatus(path, testToken, ownCertificate), getStatus(path, "wrong", ownCertificate),
				getStatus(path, testToken, new(tls.Certificate)), getStatus(path, testToken, foreignCertificate),
			}
			if expected := [...]int{200, expectedWithoutToken, 401, 0}; actual != expected {
				t.Errorf("%s with the gateway token %q has the statuses %v, expected %v", path, gatewayToken, actual, expected)
			}
		}
		// Readiness lapses whenever the node takes a second for a block.
		nodetest.WaitUntil(t, func(context.Context) error {
			if status := getStatus("/readyz", "", new(tls.Certificate)); status != http.StatusOK {
				return fmt.Errorf("/readyz has the status %d, expected 200", status)
			}
			return nil
		})
	}
}

func newClientCertificate() (*tls.Certificate, *x509.CertPool) {
	key := testnet.Must(types.GenerateKey()).Standard()
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	encoded, pool := testnet.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)), x509.NewCertPool()
	pool.AddCert(testnet.Must(x509.ParseCertificate(encoded)))
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, pool
}

func TestGatewayDoesNotStartUnprotected(t *testing.T) {
	n := startNetwork(t)
	config := Config{Client: n.newClient(n.Nodes[0].API), Genesis: n.Genesis, Key: n.keys[0], Logger: slog.New(slog.DiscardHandler)}
	requireError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	_, err := New(t.Context(), config)
	requireError(err, "needs a client token")
	config.Token = testToken
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	requireError(testnet.Must(New(t.Context(), config)).Serve(t.Context(), publicListener{listener}), "requires a bearer token and TLS")
	config.Key = testnet.Must(types.GenerateKey())
	_, err = New(t.Context(), config)
	requireError(err, "no member's owner or payment key")
}

func TestStartOutlastsFalseAnswersButNotARejectedToken(t *testing.T) {
	n := startNetwork(t)
	for status, isTemporary := range map[int]bool{http.StatusOK: true, http.StatusNotFound: true, http.StatusUnauthorized: false} {
		var answerCount atomic.Int64
		config := Config{Genesis: n.Genesis, Key: n.keys[0], Token: testToken, Logger: slog.New(slog.DiscardHandler)}
		n.useProxy(func(response *http.Response) {
			if response.Request.URL.Path == "/v1/registry" && answerCount.Add(1) <= 3 {
				code := map[int]string{http.StatusNotFound: "not_found", http.StatusUnauthorized: "unauthorized"}[status]
				response.Header.Del("Content-Length")
				response.StatusCode, response.Body = status, io.NopCloser(strings.NewReader(fmt.Sprintf(`{"code": %q}`, code)))
			}
		})(&config)
		if _, err := New(t.Context(), config); (err == nil) != isTemporary {
			t.Errorf("after answers with the status %d, the start has returned %v", status, err)
		}
		config.Client.Close()
	}
}

// publicListener reports an address that is not a loopback one.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

// controlledSigner calls beforeSign, whose error fails the signature.
type controlledSigner struct {
	types.Signer
	beforeSign func(message []byte) error
}

func (s controlledSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if err := s.beforeSign(message); err != nil {
		return nil, err
	}
	return s.Signer.Sign(random, message, options)
}

func TestShutdownAnswersTheSentPayments(t *testing.T) {
	n := startNetwork(t)
	signing, resumed, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	reportSigning := sync.OnceFunc(func() { close(signing) })
	hub := n.startGateway(0, func(config *Config) {
		config.Timeout, config.DrainTimeout = 3*time.Minute, 3*time.Minute
		config.Key = controlledSigner{config.Key, func(message []byte) error {
			if !bytes.Equal(message, probeMessage) {
				reportSigning()
				<-resumed
			}
			return nil
		}}
	})
	answer := make(chan testResponse)
	go func() { answer <- hub.postPayment(`{"id": "a", "to": "member1", "amount": "1"}`) }()
	<-signing
	go func() {
		defer close(stopped)
		hub.stopGateway()
	}()
	nodetest.WaitUntil(t, func(context.Context) error {
		if !hub.gateway.isDraining.Load() {
			return errors.New("the shutdown has not started")
		}
		return nil
	})
	hub.getPath("/readyz").requireAnswer(http.StatusServiceUnavailable, "shutting down")
	hub.postPayment(`{"id": "b", "to": "member1", "amount": "1"}`).requireAnswer(http.StatusServiceUnavailable, "shutting down")
	close(resumed)
	(<-answer).requireStatus(types.StatusSettled)
	<-stopped
}

func TestRepeatNeedsNoKey(t *testing.T) {
	n := startNetwork(t)
	var isRemoved atomic.Bool
	hub := n.startGateway(0, func(config *Config) {
		config.Key = controlledSigner{config.Key, func([]byte) error {
			if isRemoved.Load() {
				return errors.New("the token is removed")
			}
			return nil
		}}
	})
	const first, second = `{"id": "a", "to": "member1", "amount": "1"}`, `{"id": "b", "to": "member1", "amount": "1"}`
	hub.postPayment(first).requireStatus(types.StatusSettled)
	isRemoved.Store(true)
	hub.postPayment(first).requireStatus(types.StatusSettled)
	hub.postPayment(second).requireAnswer(http.StatusAccepted, `"status":"unknown"`, "the signing key is unavailable")
	hub.getPath("/readyz").requireAnswer(http.StatusServiceUnavailable)
	isRemoved.Store(false)
	nodetest.WaitUntil(t, func(context.Context) error { return hub.gateway.checkReadiness() })
	hub.postPayment(second).requireStatus(types.StatusSettled)
}

func TestOpenAPIDocumentHasTheOperations(t *testing.T) {
	type operation struct{ Parameters []struct{ Name string } }
	document := decodeResponse[struct {
		Paths map[string]map[string]operation
	}](startNetwork(t).startGateway(0).getPath("/openapi.json").
		requireAnswer(http.StatusOK, `"PaymentRequest"`, `"InboxEvent"`, `"application/xml"`, `"closing_proven"`))
	if count := len(document.Paths["/v1/payments/{member}/{id}/return"]["post"].Parameters); count != 3 {
		t.Errorf("a return has %d parameters, expected member, id and receipt", count)
	}
}

func TestAlertRulesHaveTheirSeriesAndTheirRemedies(t *testing.T) {
	served := startNetwork(t).startGateway(0).getPath("/metrics")
	rules, manual := testnet.Must(os.ReadFile("../../deploy/gateway-alerts.yml")), testnet.Must(os.ReadFile("../../docs/gateway-operations.md"))
	selectors := regexp.MustCompile(`marrow_\w+(\{[^}]*\})?`).FindAll(rules, -1)
	for _, selector := range selectors {
		served.requireAnswer(http.StatusOK, "\n"+string(selector)+" ")
	}
	for _, name := range regexp.MustCompile(`MarrowGateway\w+`).FindAll(rules, -1) {
		if len(selectors) == 0 || !bytes.Contains(manual, name) {
			t.Errorf("the rules have %d selectors, or the manual lacks the alert %s", len(selectors), name)
		}
	}
}
