package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

const scatteredBlockCount = 40

// startScatteredNetwork has three transfers from member 0 in each block.
func startScatteredNetwork(t *testing.T) (*apitest.Network, *apitest.Node) {
	network, node := startNetwork(t)
	for index := range scatteredBlockCount {
		transfers := apitest.NewTransfers(fmt.Sprint("b", index), 3)
		network.FinalizeBlock(network.SignTransfers(0, uint64(index), transfers...))
	}
	return network, node
}

func TestScatteredEntriesNeedOneFinalityProofAndNoLookup(t *testing.T) {
	network, node := startScatteredNetwork(t)
	var requestCount atomic.Int64
	countRequest := requestHook(func(request *http.Request) error {
		if path := request.URL.Path; strings.HasPrefix(path, "/v1/blocks/") || path == "/v1/outcomes" {
			requestCount.Add(1)
		}
		return nil
	})
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: countRequest})
	list := testnet.Must(c.ListEntries(t.Context(), client.EntryQuery{Member: testnet.FormatMemberName(0)}))
	apitest.AssertEqual(t, "entry count", len(list.Entries), 3*scatteredBlockCount)
	apitest.AssertEqual(t, "requests for proofs", requestCount.Load(), 2)
}

// flipResponseBit returns a transport that changes one bit of each response.
func flipResponseBit(offset int) editingTransport {
	return func(body io.Reader) io.Reader {
		data := testnet.Must(io.ReadAll(body))
		data[offset] ^= 1
		return bytes.NewReader(data)
	}
}

func TestChangedItemProofOrEntryIsRefused(t *testing.T) {
	network, node := startScatteredNetwork(t)
	listEntries := func(transport routingTransport) error {
		c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport, MaxAttempts: 1})
		_, err := c.ListEntries(t.Context(), client.EntryQuery{Member: testnet.FormatMemberName(0)})
		return err
	}
	for offset := 0; offset < 1500; offset += 29 {
		path := fmt.Sprintf("/v1/blocks/%d/item-proof", scatteredBlockCount)
		err := listEntries(routingTransport{path: flipResponseBit(offset)})
		checkInvalidResponse(t, fmt.Sprint("changed byte ", offset), err)
	}
	checkInvalidResponse(t, "false ID", listEntries(routingTransport{"/v1/entries": replaceText("b7-1", "b7-9")}))
}

func TestInvalidItemProofRequestIsRefused(t *testing.T) {
	_, node := startScatteredNetwork(t)
	for query, expected := range map[string]int{
		"heights=1,2&indexes=0,2": http.StatusOK,
		"heights=1,2&indexes=0":   http.StatusBadRequest,
		"heights=2,1&indexes=0,0": http.StatusBadRequest,
		"heights=0&indexes=0":     http.StatusBadRequest,
		"heights=6&indexes=0":     http.StatusBadRequest,
		"heights=1&indexes=3":     http.StatusServiceUnavailable,
	} {
		response, err := http.Get(node.URL + "/v1/blocks/5/item-proof?" + query) //nolint:bodyclose // It is closed below.
		testnet.Must(0, err)
		testnet.Must(0, response.Body.Close())
		apitest.AssertEqual(t, "status of "+query, response.StatusCode, expected)
	}
}
