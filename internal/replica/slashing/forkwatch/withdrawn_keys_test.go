package forkwatch

import (
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// storeWithoutEraProofs is a store after a snapshot sync, before backfill.
type storeWithoutEraProofs struct{ prover.Blocks }

func (storeWithoutEraProofs) ReadEraProof(uint64) (*types.EraProof, error) {
	return nil, blockstore.ErrNotFound
}

func TestWithdrawnKeysCannotHaltANodeThatLacksEraProofs(t *testing.T) {
	config := testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = 4 }}
	own := append([]forktest.Step{{}, {EndsEra: true}}, make([]forktest.Step, 40)...)
	c := newCluster(config, forktest.Scenario{First: own, Second: []forktest.Step{{EndsEra: true}}}, 2)
	node := c.nodes[0]
	node.store = prover.New(prover.Config{Genesis: c.Genesis, Scheme: c.Scheme, Blocks: storeWithoutEraProofs{node.side.Store}})
	exchangeFinality(node, c.nodes[1])
	if c.runForSlots(5); node.IsHalted() {
		t.Error("keys of an era that ended 40 blocks ago halted the node, with unbonding_blocks 4")
	}
}
