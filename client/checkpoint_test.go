package client_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func withdrawFounders(network *apitest.Network) {
	for founder := range 3 {
		network.FinalizeBlock(network.SignOperation(founder, 0, &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: types.NodeID(founder)}))
	}
}

func TestWithdrawnKeysCannotMisleadAClientThatSawThemLeave(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	withdrawFounders(network)
	network.FinalizeBlock(network.SignTransfer(3, 0, "genuine", 1, 0))
	forged := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Time = network.Genesis.Time }})
	forgedNode := forged.AddNode(apitest.Options{})
	forged.FinalizeBlock(forged.SignTransfer(0, 1, "forged", 1, 0))
	for range 8 {
		forged.FinalizeBlock()
	}
	var saved *verify.Checkpoint
	first := network.NewClient(client.Config{URLs: []string{node.URL}, OnCheckpoint: func(checkpoint *verify.Checkpoint) { saved = checkpoint }})
	testnet.Must(first.GetOutcome(t.Context(), "member-3", "genuine"))

	verifier := testnet.Must(verify.NewFromCheckpointWithScheme(network.Genesis, saved, network.Scheme))
	following := verify.NewWithScheme(network.Genesis, network.Scheme)
	testnet.Must(0, following.AddEras(testnet.Must(first.ListEras(t.Context(), 0)).Eras))
	for _, verifier := range []*verify.Verifier{verifier, following} {
		c := testnet.Must(client.New(client.Config{URLs: []string{forgedNode.URL}, Genesis: network.Genesis, Verifier: verifier, MaxAttempts: 1}))
		if lookups, err := c.LookupOutcomes(t.Context(), client.LookupRequest{Member: "member-0", IDs: []string{"forged"}}); err == nil {
			t.Errorf("status of a transfer that only withdrawn keys finalized is %s, expected an error", lookups[0].Status)
		}
		c.Close()
	}
}

func TestOldReceiptVerifiesFromGenesisAndFromTheCurrentCheckpoint(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock(network.SignTransfer(0, 1, "old", 1, 0))
	withdrawFounders(network)
	for range 2 {
		checkpoint := testnet.Must(node.Client.GetCheckpoint(t.Context()))
		apitest.AssertEqual(t, "peer count", len(checkpoint.Peers), 1)
		receipt := testnet.Must(network.NewClient(client.Config{URLs: []string{node.URL}}).GetOutcome(t.Context(), "member-0", "old")).Receipt
		apitest.AssertEqual(t, "error", errors.Join(
			verify.NewWithScheme(network.Genesis, network.Scheme).VerifyReceipt(receipt),
			testnet.Must(verify.NewFromCheckpointWithScheme(network.Genesis, checkpoint, network.Scheme)).VerifyReceipt(receipt),
		), nil)
		network.FinalizeBlock()
	}
}

func TestExpiredLookupNeedsAFinalizedBlockTime(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{"/v1/outcomes": editJSON(func(response *client.LookupResponse) {
		response.Lookups[0].Status, response.Lookups[0].BlockTime = types.StatusExpired, network.Now().AddDate(1, 0, 0)
	})}})
	_, err := c.LookupOutcomes(t.Context(), client.LookupRequest{Member: "member-0", IDs: []string{"a"}, Expiry: network.Now()})
	apitest.AssertEqual(t, "error is ErrInvalidResponse", errors.Is(err, client.ErrInvalidResponse), true)
}

func TestForgedStepsAreRefused(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock(network.SignTransfer(0, 1, "old", 1, 0))
	withdrawFounders(network)
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{"/v1/blocks/1/proof": editJSON(func(proof *client.ChainProof) {
		proof.Steps[0].Votes.Signature[0]++
	})}})
	_, err := c.GetOutcome(t.Context(), "member-0", "old")
	apitest.AssertEqual(t, "error is ErrInvalidResponse", errors.Is(err, client.ErrInvalidResponse), true)
}

// incompleteTransport answers like a node that has not backfilled the block.
type incompleteTransport struct{}

func (incompleteTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(`{"code":"history_incomplete"}`))}, nil
}

func TestReceiptOfTheCurrentEraNeedsNoBackfill(t *testing.T) {
	network, node := startNetwork(t)
	withdrawFounders(network)
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1, Transport: routingTransport{"/v1/blocks/4/proof": incompleteTransport{}}})
	receipt := testnet.Must(c.GetOutcome(t.Context(), "member-0", "a")).Receipt
	apitest.AssertEqual(t, "error", verify.NewWithScheme(network.Genesis, network.Scheme).VerifyReceipt(receipt), nil)
}
