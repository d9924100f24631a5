package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// lookupObserver is a transport that receives the ID count of each outcome lookup.
type lookupObserver func(idCount int)

func (observe lookupObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/outcomes" {
		var query client.LookupRequest
		if err := json.NewDecoder(testnet.Must(request.GetBody())).Decode(&query); err != nil {
			return nil, err
		}
		observe(len(query.IDs))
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
