package client_test

import (
	"encoding/json"
	"errors"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestSettledTransferIsNeverReportedAsExpired(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{}))
	transaction := chain.SignTransfer(0, 1, "a", 1, 0)
	chain.AppendBlock(transaction)
	later := chain.AppendBlockAt(1000, nil)
	response := client.SubmitResponse{AtBlock: client.AtBlock{Height: 2}, Results: []client.Result{{Outcomes: []client.Outcome{{ID: "a", Status: types.StatusExpired}}}}}
	genuine := chain.Blocks[0].Block
	for name, served := range map[string]*types.Block{
		"genuine block": genuine, "block without its body": {Header: genuine.Header}, "empty sibling": testchain.New(chain.Network).AppendBlock().Block,
	} {
		c := testnet.Must(client.New(client.Config{
			URLs: []string{"http://127.0.0.1:0"}, Genesis: chain.Genesis, Verifier: verify.NewWithScheme(chain.Genesis, chain.Scheme), MaxAttempts: 1,
			Transport: routingTransport{
				"/v1/transactions":      fixedTransport(testnet.Must(json.Marshal(response))),
				"/v1/blocks/1/finality": fixedTransport(testnet.Must(json.Marshal(chain.Blocks[0].Proof))),
				"/v1/blocks/2/finality": fixedTransport(testnet.Must(json.Marshal(later.Proof))),
				"/v1/blocks/1/raw":      fixedTransport(codec.Encode(served)),
			},
		}))
		if results, err := c.SubmitAndWait(t.Context(), transaction); !errors.Is(err, client.ErrInvalidResponse) {
			t.Errorf("%s: status is %s with error %v for a transfer that settled in block 1", name, results[0].Outcomes[0].Status, err)
		}
	}
}
