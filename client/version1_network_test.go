package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// startVersion1Network returns a network whose blocks have no history root.
func startVersion1Network(t *testing.T) (*apitest.Network, *apitest.Node) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{MemberCount: 5, Edit: func(genesis *types.Genesis) { genesis.Version = 1 }})
	network.SetBlockVersion(1)
	return network, network.AddNode(apitest.Options{})
}

func TestBlockOfAnEarlierEraVerifiesWithoutAHistoryRoot(t *testing.T) {
	const blockCount = 600
	network, node := startVersion1Network(t)
	var proofs []*types.FinalityProof
	for range blockCount {
		proofs = append(proofs, network.FinalizeBlock().Proof)
	}
	proofs = append(proofs, network.FinalizeBlock(network.SignOperation(0, blockCount, &types.Operation{ID: "exit", Kind: types.OperationWithdraw})).Proof)
	network.FinalizeBlock()
	apitest.AssertEqual(t, "era", testnet.Must(node.Client.GetCheckpoint(t.Context())).Era, 1)
	for _, height := range []int{1, 255, 256, 257, 512, 513, 600, 601} {
		if err := node.Client.VerifyFinality(t.Context(), proofs[height-1]); err != nil {
			t.Fatalf("block %d: %v", height, err)
		}
	}

	// The keys of era 0 sign another block 300, and the node lists it as the parent of block 301.
	original := proofs[299].Header
	forged := original
	forged.VotesHash = types.Hash{1}
	c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1, Transport: editingTransport(func(body io.Reader) io.Reader {
		return bytes.NewReader(bytes.ReplaceAll(testnet.Must(io.ReadAll(body)), testnet.Must(original.Hash().MarshalText()), testnet.Must(forged.Hash().MarshalText())))
	})})
	testnet.Must(c.GetCheckpoint(t.Context()))
	forgedProof := &types.FinalityProof{Justification: network.SignFinality(&forged, network.Genesis.ValidatorSet())}
	for _, verifier := range []*client.Client{node.Client, c} {
		if err := verifier.VerifyFinality(t.Context(), forgedProof); !errors.Is(err, client.ErrInvalidResponse) {
			t.Errorf("error for a forged block is %v, expected ErrInvalidResponse", err)
		}
	}
}

func TestStoredForkReportGetsItsProofsOfPossession(t *testing.T) {
	network, node := startVersion1Network(t)
	joinedIndex := types.NodeID(len(network.Signers))
	registration := network.NewRegistration("register", 1)
	apitest.AssertEqual(t, "outcome", network.FinalizeBlock(network.SignOperation(4, 1, registration)).Result.Results.Outcomes[0], types.OutcomeSettled)
	node.ForkReport.Store(&types.ForkReport{Evidence: []types.Evidence{network.SignDoubleVote(7, 0, joinedIndex)}})
	response, err := http.DefaultClient.Do(testnet.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/fork-report", nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var report types.ForkReport
	testnet.Must(0, json.NewDecoder(response.Body).Decode(&report))
	if proofs := report.ProofsOfPossession; len(proofs) != 1 || proofs[0] != registration.ProofOfPossession {
		t.Errorf("proofs of possession are %v, expected that of validator %d", proofs, joinedIndex)
	}
}
