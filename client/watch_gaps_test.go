package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func ignoreEntry(*client.Entry) error { return nil }

func TestWatchThatEndsDuringAnAuditReportsAnUnprovenRange(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	advanceBeyondProofs(network)
	ctx, cancel := context.WithCancel(apitest.NewContext(t, apitest.Timeout))
	defer cancel()
	var unprovenHeights [2]uint64
	err := network.NewClient(client.Config{
		URLs: []string{node.URL}, Transport: routingTransport{"/v1/entries": hangingTransport{cancel}},
		OnUnprovenRange: func(first, last uint64) { unprovenHeights = [2]uint64{first, last} },
	}).WatchEntries(ctx, client.EntryQuery{Account: testnet.NewAccount(1, 0), Cursor: "1"}, ignoreEntry)
	apitest.AssertEqual(t, "cancellation", errors.Is(err, context.Canceled), true)
	apitest.AssertEqual(t, "unproven heights", unprovenHeights, [2]uint64{2, 22})
}

// haltedTransport answers every request with the problem halted.
type haltedTransport struct{}

func (haltedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{
		StatusCode: http.StatusServiceUnavailable, Request: request, Header: http.Header{"Content-Type": {"application/problem+json"}},
		Body: io.NopCloser(strings.NewReader(`{"status":503,"code":"halted","detail":"the node has halted"}`)),
	}, nil
}

func TestWatchIsDisputedIfTheNodeRefusesProofsAsHalted(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{"/v1/balance-proof": haltedTransport{}}}).
		WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{Account: testnet.NewAccount(1, 0)}, ignoreEntry)
	if client.GetCode(err) != client.CodeDisputed {
		t.Errorf("error is %v, expected the code %s", err, client.CodeDisputed)
	}
}

// delayingTransport calls advance before it sends each request.
type delayingTransport struct{ advance func() }

func (d delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	d.advance()
	return http.DefaultTransport.RoundTrip(request)
}

func TestWatchFromTheLatestBlockDetectsAnOmissionInALateStream(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	// The audit of block 1 gets a proof that begins after it.
	advance := sync.OnceFunc(func() {
		network.FinalizeBlock(network.SignTransfer(0, 1, "omitted", 1, 0))
		for range 64 {
			network.FinalizeBlock()
		}
	})
	err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{
		"/v1/stream/entries": omitEvents(`"id":"omitted"`), "/v1/balance-proof": delayingTransport{advance},
	}}).WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{Account: testnet.NewAccount(1, 0), Cursor: client.CursorLatest}, ignoreEntry)
	checkInvalidResponse(t, "omitted entry", err)
}
