package forkwatch

import (
	"testing"

	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
)

func TestLongerUnbondingPeriodDoesNotLetWithdrawnKeysHaltANode(t *testing.T) {
	c := newClusterWithShortPeriod()
	c.Sides[0].WithdrawOffenders()
	c.Sides[0].AppendSteps(make([]forktest.Step, 40)...)
	node := c.nodes[0]
	node.side.Ledger.Registry().Parameters.UnbondingBlocks = 100
	exchangeFinality(node, c.nodes[1])
	if c.runForSlots(5); node.IsHalted() || node.Report() == nil {
		t.Error("keys that could leave under unbonding_blocks 4 halted the node 40 blocks later, or gave no report")
	}
}

func TestKeysThatUnbondUnderARaisedPeriodHaltANode(t *testing.T) {
	c := newClusterWithShortPeriod()
	c.Sides[0].Ledger.Registry().Parameters.UnbondingBlocks = 100
	c.Sides[0].WithdrawOffenders()
	c.Sides[0].AppendSteps(make([]forktest.Step, 40)...)
	exchangeFinality(c.nodes[0], c.nodes[1])
	if c.runForSlots(5); !c.nodes[0].IsHalted() {
		t.Error("the node runs beside a fork whose offenders left 40 blocks ago, with unbonding_blocks 100")
	}
}
