package forkwatch

import (
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestLongerUnbondingPeriodDoesNotLetWithdrawnKeysHaltANode(t *testing.T) {
	config := testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = 4 }}
	own := append([]forktest.Step{{EndsEra: true}}, make([]forktest.Step, 40)...)
	c := newCluster(config, forktest.Scenario{First: own, Second: []forktest.Step{{}}}, 2)
	node := c.nodes[0]
	node.side.Ledger.Registry().Parameters.UnbondingBlocks = 100
	exchangeFinality(node, c.nodes[1])
	if c.runForSlots(5); node.IsHalted() {
		t.Error("keys that could leave under unbonding_blocks 4 halted the node 40 blocks later")
	}
}
