package blocksync

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// startNodeWithCheckpoint starts an empty node that trusts the source's block at height.
func (c *cluster) startNodeWithCheckpoint(height uint64) *testNode {
	node, trusted := c.startNodes(1, 0)[0], c.source.Blocks[height-1]
	registry := trusted.Result.Registry
	checkpoint := &trust.Checkpoint{Header: trusted.Block.Header, Set: types.TrustedSet{ValidatorSet: registry.Set, Turnover: registry.Turnover}}
	node.findCheckpointAhead = func() *trust.Checkpoint {
		if node.chain.Registry().Set.Era() >= registry.Set.Era() {
			return nil
		}
		return checkpoint
	}
	return node
}

// buildForgedChain returns a history with other validator sets in eraCount eras.
func buildForgedChain(eraCount uint64) *testchain.Chain {
	forged := testchain.New(testNetwork)
	for height := uint64(1); height <= longHeight; height++ {
		var batches [][]byte
		if height <= eraCount {
			batches = [][]byte{forged.SignOperation(1, height, &types.Operation{ID: string(rune('a' + height)), Kind: types.OperationDeposit, Node: 1, Amount: 1})}
		}
		forged.AppendBlock(batches...)
	}
	return forged
}

func TestNodeBehindItsCheckpointTakesNoOtherHistory(t *testing.T) {
	t.Parallel()
	// The forged snapshot precedes or follows the checkpoint's era, and so does the real one.
	for _, test := range []struct{ forgedEraCount, checkpointHeight, tipHeight uint64 }{{0, 99, longHeight}, {3, 30, longHeight}, {1, 73, 74}} {
		c := newSlowCluster(t, 1, getTestChain())
		forger := c.startNodes(1, 0)[0]
		forger.Halt()
		c.finalizeBlocks(forger, buildForgedChain(test.forgedEraCount), longHeight)
		node := c.startNodeWithCheckpoint(test.checkpointHeight)
		if c.RunFor(2 * time.Minute); node.Height != 0 || len(node.conflicts) > 0 {
			t.Fatalf("%+v: node has height %d and conflicts %v, expected none", test, node.Height, node.conflicts)
		}
		c.startNodes(1, test.tipHeight)
		c.requireHeight(node, test.tipHeight, 20)
		c.requireHistory(node, 20)
	}
}

func TestBackfillTakesNoEraProofOfAnotherHistory(t *testing.T) {
	t.Parallel()
	c, forged := newSlowCluster(t, 1, getTestChain()), buildChain(testNetwork, longHeight, "forged")
	c.startNodes(1, longHeight)
	c.Filter = func(message *looptest.Message) bool {
		editResponse(message, wire.KindErasResponse, func(proofs *eraProofs) { (*proofs)[0].EraProof = forged.Eras[0] })
		return message.Kind != wire.KindSyncResponse
	}
	node := c.startNodes(1, 0)[0]
	c.requireHeight(node, snapshotHeight, 10)
	c.RunFor(time.Minute)
	if proof, err := node.store.ReadEraProof(0); err == nil {
		t.Fatalf("node stored block %v as the end of era 0", proof.Finality.Header.Hash())
	}
	c.Filter = nil
	c.requireHeight(node, longHeight, 20)
	c.requireHistory(node, 80)
	if proof := testnet.Must(node.store.ReadEraProof(0)); proof.Finality.Header != c.source.Eras[0].Finality.Header {
		t.Errorf("node stored block %v as the end of era 0", proof.Finality.Header.Hash())
	}
}
