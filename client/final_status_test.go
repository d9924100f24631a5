package client_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// fixedTransport answers every request with its own bytes.
type fixedTransport []byte

func (body fixedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
}

func TestExpiredNeedsAFinalizedBlockTime(t *testing.T) {
	network := testnet.New(testnet.Config{Start: time.Now()})
	response := testnet.Must(json.Marshal(client.SubmitResponse{
		AtBlock: client.AtBlock{BlockTime: time.Now().AddDate(10, 0, 0)},
		Results: []client.Result{{Outcomes: []client.Outcome{{ID: "a", Status: types.StatusExpired}}}},
	}))
	c := testnet.Must(client.New(client.Config{URLs: []string{"http://127.0.0.1:9000"}, Genesis: network.Genesis, Transport: fixedTransport(response)}))
	if results, err := c.SubmitAndWait(t.Context(), network.SignTransfer(0, 1, "a", 1, 0)); err == nil {
		t.Errorf("status is %s for a transaction that is valid for 5 more minutes, expected ErrInvalidResponse", results[0].Outcomes[0].Status)
	}
}

func TestClientFailsOverAfterAFalseExpiry(t *testing.T) {
	network, node := startNetwork(t)
	other, transaction := network.AddNode(apitest.Options{}), network.SignTransfer(0, 1, "a", 1, 0)
	network.FinalizeBlock(transaction)
	network.FinalizeBlockAfter(time.Hour, nil)
	isFirstResponse := true
	transport := routingTransport{"/v1/transactions": editJSON(func(response *client.SubmitResponse) {
		if isFirstResponse {
			isFirstResponse, response.Proofs, response.Results[0].Outcomes[0] = false, nil, client.Outcome{ID: "a", Status: types.StatusExpired}
		}
	})}
	c := network.NewClient(client.Config{URLs: []string{node.URL, other.URL}, Transport: transport})
	apitest.AssertResults(t, testnet.Must(c.SubmitAndWait(t.Context(), transaction)), "settled")
}
