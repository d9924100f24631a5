package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestReceiptLookupDoesNotGrowWithTheNumberOfEras(t *testing.T) {
	t.Parallel()
	const eraCount, maxResponseBytes = 120, 8 << 10
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{})
	for index := range eraCount {
		deposit := &types.Operation{ID: fmt.Sprint(index), Kind: types.OperationDeposit, Node: types.NodeID(index % 4), Amount: 1}
		network.FinalizeBlock(network.SignOperation(index%4, uint64(index), deposit))
	}
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, eraCount))
	response := testnet.Must(http.Get(node.URL + "/v1/members/member-0/outcome?id=a")) //nolint:bodyclose // It is closed below.
	defer response.Body.Close()
	body := testnet.Must(io.ReadAll(response.Body))
	var lookup struct{ Receipt json.RawMessage }
	testnet.Must(0, json.Unmarshal(body, &lookup))
	if _, err := verify.NewWithScheme(network.Genesis, network.Scheme).VerifyDocument(lookup.Receipt); err != nil || len(body) > maxResponseBytes {
		t.Errorf("response has %d bytes and error %v, expected at most %d bytes", len(body), err, maxResponseBytes)
	}
}
