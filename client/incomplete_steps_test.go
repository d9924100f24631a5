package client_test

import (
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/verify"
)

func TestAttachedStepsSufficeForANewVerifier(t *testing.T) {
	network, node := startNetwork(t)
	withdrawFounders(network)
	network.FinalizeBlock(network.SignTransfer(3, 0, "first", 1, 0))
	network.FinalizeBlock(network.SignTransfer(3, 0, "second", 1, 0))
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{"/v1/blocks/5/proof": editJSON(func(proof *client.ChainProof) {
		proof.Steps = nil
	})}})
	testnet.Must(c.GetOutcome(t.Context(), "member-3", "first"))
	if lookup, err := c.GetOutcome(t.Context(), "member-3", "second"); err == nil {
		if err := verify.NewWithScheme(network.Genesis, network.Scheme).VerifyReceipt(lookup.Receipt); err != nil {
			t.Errorf("GetOutcome returned a receipt that fails offline: %v", err)
		}
	}
}
