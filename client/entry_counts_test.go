package client_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// advanceBeyondProofs makes the present blocks too old for the range of a balance proof.
func advanceBeyondProofs(network *apitest.Network) {
	for range 20 {
		network.FinalizeBlock()
	}
}

// parameterTransport sets a query parameter in each request.
type parameterTransport struct{ name, value string }

func (p parameterTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	query := request.URL.Query()
	query.Set(p.name, p.value)
	request.URL.RawQuery = query.Encode()
	return http.DefaultTransport.RoundTrip(request)
}

func TestEntryCountsStartWithTheUpgrade(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{Stakes: []uint64{1}, MemberCount: 2, Edit: func(genesis *types.Genesis) { genesis.Version = 3 }})
	node, account := network.AddNode(apitest.Options{}), testnet.NewAccount(1, 0)
	signal := types.Transaction{Member: testnet.FormatMemberName(0), Expiry: network.Now().Add(time.Minute), Operation: types.NewVersionSignal(0, 4, 0)}
	network.FinalizeBlock(network.SignTransfer(0, 1, "uncounted", 5, 0), network.SignTransaction(network.TransportKeys[0], signal))
	apitest.AssertEqual(t, "version of block 2", network.FinalizeBlock().Block.Header.Version, 4)
	network.FinalizeBlock(network.SignTransfer(0, 1, "counted", 7, 0))
	advanceBeyondProofs(network)
	for height, expected := range map[uint64]bool{1: false, 2: true, 3: true} {
		apitest.AssertEqual(t, "IsProven", testnet.Must(node.Client.GetBalanceAt(t.Context(), account, height)).IsProven, expected)
	}
	closing := testnet.Must(node.Client.ReadStatement(t.Context(), client.StatementQuery{Account: account},
		func(*client.StatementOpening) error { return nil }, func(*client.Entry) error { return nil }))
	apitest.AssertEqual(t, "IsProven of the closing balance", closing.IsProven, true)

	// The node dates the counted credit back, and lists the uncounted one to match the count.
	_, err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{
		"/v1/accounts/member-1/0": replaceText(`.05"`, `.12"`), "/v1/entries": parameterTransport{"cursor", "1"},
	}}).GetBalanceAt(t.Context(), account, 2)
	checkInvalidResponse(t, "uncounted entry", err)
}

func TestFalseCountedEntryIsRefused(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	network.FinalizeBlock(network.SignTransfer(1, 0, "a", 7, 0))
	advanceBeyondProofs(network)
	_, err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{
		"/v1/accounts/member-1/0": replaceText(`.00"`, `.02"`), "/v1/entries": replaceText(`"0.07"`, `"0.09"`),
	}}).GetBalanceAt(t.Context(), testnet.NewAccount(1, 0), 1)
	checkInvalidResponse(t, "false amount", err)
}

func TestResumedWatchReportsAnUnprovenRange(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock(network.SignWithLifetime(time.Minute, apitest.NewTransfers("many", 1024)...))
	network.FinalizeBlock(network.SignTransfer(0, 1, "handled", 1, 0), network.SignTransfer(0, 1, "next", 1, 0))
	advanceBeyondProofs(network)
	unprovenRanges := make(chan [2]uint64, 2)
	c := network.NewClient(client.Config{URLs: []string{node.URL}, OnUnprovenRange: func(first, last uint64) { unprovenRanges <- [2]uint64{first, last} }})
	ctx := apitest.NewContext(t, apitest.Timeout)
	err := c.WatchEntries(ctx, client.EntryQuery{Account: testnet.NewAccount(1, 0), Cursor: "2:0"}, func(entry *client.Entry) error {
		apitest.AssertEqual(t, "first ID", entry.ID, "next")
		select {
		case heights := <-unprovenRanges:
			apitest.AssertEqual(t, "unproven heights", heights, [2]uint64{2, 22})
			return io.EOF
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	apitest.AssertEqual(t, "error", err, io.EOF)
}

// hangingTransport calls onRequest for a list of the entries before a time, and does not answer it.
type hangingTransport struct{ onRequest func() }

func (h hangingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !request.URL.Query().Has("to") {
		return http.DefaultTransport.RoundTrip(request)
	}
	h.onRequest()
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestIdleTimeoutLimitsTheWaitForCountedEntries(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	advanceBeyondProofs(network)
	// As in a command, the context has no deadline. It ends before the default wait of 10 s.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	balance, err := network.NewClient(client.Config{
		URLs: []string{node.URL}, IdleTimeout: 200 * time.Millisecond,
		Transport: routingTransport{"/v1/entries": hangingTransport{func() { time.AfterFunc(8*time.Second, cancel) }}},
	}).GetBalanceAt(ctx, testnet.NewAccount(1, 0), 1)
	if err != nil || balance.IsProven {
		t.Errorf("balance is %+v and error %v, expected an unproven balance", balance, err)
	}
}
