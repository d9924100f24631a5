package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A node of commit 5a69bec9 has no path for events.
func TestReusedIDIsAConflictBesideANodeWithoutEvents(t *testing.T) {
	n := startNetwork(t)
	proxy := httputil.NewSingleHostReverseProxy(testnet.Must(url.Parse(n.Nodes[0].API)))
	earlierNode := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/events" {
			proxy.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(w, `{"status": 404, "code": "not_found", "detail": "not a path of the API"}`)
	}))
	t.Cleanup(earlierNode.Close)
	hub := n.startGateway(0, func(config *Config) { config.Client = n.newClient(earlierNode.URL) })
	const body = `{"id": "a", "to": "member1", "amount": "1", "details": {"Cdtr/Nm": "Ann"}}`
	hub.postPayment(body).requireStatus(types.StatusSettled)
	hub.postPayment(strings.Replace(body, "Ann", "Bob", 1)).requireAnswer(http.StatusConflict, "id_conflict")
}
