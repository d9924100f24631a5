package client_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// lookupObserver is a transport that receives the ID count of each outcome lookup. Its node has no item proofs.
type lookupObserver func(idCount int)

func (observe lookupObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/outcomes" {
		var query client.LookupRequest
		if err := json.NewDecoder(testnet.Must(request.GetBody())).Decode(&query); err != nil {
			return nil, err
		}
		observe(len(query.IDs))
	} else if strings.HasSuffix(request.URL.Path, "/item-proof") {
		request.URL.Path += "-of-a-later-release"
	}
	return http.DefaultTransport.RoundTrip(request)
}

// Each block of an earlier era costs a round trip, and only a handled entry restarts a command's timeout.
func TestStatementVerifiesFewBlocksBetweenEntries(t *testing.T) {
	const blockCount, maxBlocksPerLookup, maxBlocksBetweenEntries = 200, 16, 128
	network, node := startNetwork(t)
	for index := range blockCount {
		network.FinalizeBlock(network.SignTransfer(0, 1, fmt.Sprint("row-", index), 1, uint64(index)))
	}
	var lookedUpCount atomic.Int64
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: lookupObserver(func(idCount int) {
		if lookedUpCount.Add(int64(idCount)); idCount > maxBlocksPerLookup {
			t.Errorf("a lookup covers %d blocks, expected at most %d", idCount, maxBlocksPerLookup)
		}
	})})
	entryCount := 0
	testnet.Must(c.ReadStatement(t.Context(), client.StatementQuery{Account: testnet.NewAccount(1, 0)},
		func(*client.StatementOpening) error { return nil },
		func(entry *client.Entry) error {
			if count := lookedUpCount.Swap(0); count > maxBlocksBetweenEntries {
				t.Errorf("%d blocks were verified before entry %d, expected at most %d", count, entryCount, maxBlocksBetweenEntries)
			}
			apitest.AssertEqual(t, "ID", entry.ID, fmt.Sprint("row-", entryCount))
			entryCount++
			return nil
		}))
	apitest.AssertEqual(t, "entry count", entryCount, blockCount)
}

// requestHook is a transport that sees each request first, and fails it with its error.
type requestHook func(*http.Request) error

func (hook requestHook) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := hook(request); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestEntryOfANewPayerIsNotDeniedByALaggingNode(t *testing.T) {
	network, node := startNetwork(t)
	lagging := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Time = network.Genesis.Time }})
	key, account, expiry := network.DeriveKey("acme", 0), types.Account{Member: "acme"}, network.Now().Add(time.Minute)
	network.FinalizeBlock(network.SignTransaction(network.CooperativeKey, types.Transaction{
		Member: types.TreasuryMember, Expiry: expiry,
		Operation: &types.Operation{ID: "admit", Kind: types.OperationAdmitMember, Name: "acme", OwnerKey: key.PublicKey(), AccountCount: 1},
	}))
	network.FinalizeBlock(network.SignTransfers(0, 0, types.Transfer{ID: "funding", From: testnet.NewAccount(0, 0), To: account, Amount: 1}))
	transfer := types.Transfer{ID: "invoice", From: account, To: testnet.NewAccount(1, 0), Amount: 1}
	network.FinalizeBlock(network.SignTransaction(key, types.Transaction{Member: "acme", Expiry: expiry, Transfers: []types.Transfer{transfer}}))
	// The stream is on the current node, while the client prefers the lagging one.
	c := network.NewClient(client.Config{URLs: []string{lagging.AddNode(apitest.Options{}).URL, node.URL}, Transport: routingTransport{
		"/v1/stream/entries": requestHook(func(request *http.Request) error {
			request.URL.Host = strings.TrimPrefix(node.URL, "http://")
			return nil
		}),
	}})
	err := c.WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{Account: transfer.To}, func(entry *client.Entry) error {
		apitest.AssertEqual(t, "ID", entry.ID, transfer.ID)
		return io.EOF
	})
	apitest.AssertEqual(t, "error", err, io.EOF)
}

// One lookup per payer takes longer than a slot if a block has hundreds of payers.
func TestDenseEntriesAreVerifiedAgainstTheirBlock(t *testing.T) {
	network, node := startNetwork(t)
	transfers := apitest.NewTransfers("a", 1000)
	network.FinalizeBlock(network.SignTransfers(0, 0, transfers...))
	transport := routingTransport{"/v1/outcomes": lookupObserver(func(idCount int) { t.Errorf("%d IDs were looked up, expected none", idCount) })}
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport})
	apitest.AssertEqual(t, "entry count", len(testnet.Must(c.ListEntries(t.Context(), client.EntryQuery{})).Entries), len(transfers))

	transport["/v1/entries"] = replaceText("a-999", "b-999")
	_, err := c.ListEntries(t.Context(), client.EntryQuery{})
	checkInvalidResponse(t, "false entry", err)
	transport["/v1/blocks/1/raw"] = transport["/v1/entries"]
	_, err = c.ListEntries(t.Context(), client.EntryQuery{})
	checkInvalidResponse(t, "false entry and block", err)
}
