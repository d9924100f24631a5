package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// expiringNode reports the ID "a" as expired, and counts the reads of blocks and proofs.
type expiringNode struct {
	chain     *testchain.Chain
	routes    routingTransport
	readCount atomic.Int64
}

func (n *expiringNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		n.readCount.Add(1)
	}
	return n.routes[request.URL.Path].RoundTrip(request)
}

const blockCountBeforeHalt, blockCountAfterHalt = 75, 20

func newNodeAfterHalt(transfersPerBlock int) *expiringNode {
	chain := testchain.New(testnet.New(testnet.Config{}))
	for range blockCountBeforeHalt {
		var transactions [][]byte
		for index := range transfersPerBlock {
			transactions = append(transactions, chain.SignTransfer(1, 2, fmt.Sprint(chain.NextSlot(), "-", index), 1, chain.NextSlot()))
		}
		var batches [][]byte
		for chunk := range slices.Chunk(transactions, 200) {
			batches = append(batches, slices.Concat(chunk...))
		}
		chain.AppendBlock(batches...)
	}
	for offset := range uint64(blockCountAfterHalt) {
		chain.AppendBlockAt(2000+offset, nil)
	}
	n := &expiringNode{chain: chain, routes: routingTransport{"/v1/transactions": fixedTransport(testnet.Must(json.Marshal(client.SubmitResponse{
		AtBlock: client.AtBlock{Height: chain.Tip.Header.Height},
		Results: []client.Result{{Outcomes: []client.Outcome{{ID: "a", Status: types.StatusExpired}}}},
	})))}}
	for index, block := range chain.Blocks {
		n.routes[fmt.Sprintf("/v1/blocks/%d/finality", index+1)] = fixedTransport(testnet.Must(json.Marshal(block.Proof)))
		n.routes[fmt.Sprintf("/v1/blocks/%d/raw", index+1)] = fixedTransport(codec.Encode(block.Block))
	}
	return n
}

// submitExpired makes submissionCount concurrent calls on a new client.
func (n *expiringNode) submitExpired(t testing.TB, submissionCount int) error {
	c := testnet.Must(client.New(client.Config{
		URLs: []string{"http://127.0.0.1:0"}, Genesis: n.chain.Genesis, Verifier: verify.NewWithScheme(n.chain.Genesis, n.chain.Scheme),
		MaxAttempts: 1, Transport: n,
	}))
	transaction, failures := n.chain.SignTransfer(0, 1, "a", 1, 0), make([]error, submissionCount)
	var group sync.WaitGroup
	for index := range failures {
		group.Go(func() { _, failures[index] = c.SubmitAndWait(t.Context(), transaction) })
	}
	group.Wait()
	return errors.Join(failures...)
}

func TestSubmissionsThatExpireTogetherShareOneProof(t *testing.T) {
	node := newNodeAfterHalt(1)
	testnet.Must(0, node.submitExpired(t, 1))
	expected := node.readCount.Swap(0)
	testnet.Must(0, node.submitExpired(t, 2000))
	if count := node.readCount.Load(); count != expected {
		t.Errorf("2000 expired submissions made %d reads, expected the %d of one", count, expected)
	}
}

func TestProofOfAnotherHeightDoesNotExtendTheExpiryScan(t *testing.T) {
	node := newNodeAfterHalt(1)
	tipProof := node.routes[fmt.Sprintf("/v1/blocks/%d/finality", len(node.chain.Blocks))]
	for index := range node.chain.Blocks {
		node.routes[fmt.Sprintf("/v1/blocks/%d/finality", index+1)] = tipProof
	}
	if err := node.submitExpired(t, 1); !errors.Is(err, client.ErrInvalidResponse) {
		t.Errorf("error is %v after %d reads, expected ErrInvalidResponse", err, node.readCount.Load())
	}
}

func BenchmarkExpiryAfterHalt(b *testing.B) {
	node := newNodeAfterHalt(8000)
	for b.Loop() {
		testnet.Must(0, node.submitExpired(b, 10_000))
	}
	b.ReportMetric(float64(node.readCount.Load())/float64(b.N), "reads/op")
}
