package peers_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
	"marlowe.example/marrow/types"
)

// probeWithDelays lets validator 0 probe the others, whose answers take delays longer.
func probeWithDelays(network *looptest.Network, table *peers.Table, delays map[types.NodeID]time.Duration) {
	network.Filter = func(m *looptest.Message) bool {
		m.Delay += delays[m.From.Node]
		return true
	}
	table.Probes.ProbeValidators()
	network.RunFor(slot)
}

func TestOneLateValidatorIsSlowButGeneralOverloadIsNot(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	table := nodes[0].Table
	probeWithDelays(network, table, nil)
	probeWithDelays(network, table, map[types.NodeID]time.Duration{1: slot / 5})
	peerstest.ExpectHealth(t, table, "one late answer", peers.Slow, peers.Healthy, peers.Healthy)
	probeWithDelays(network, table, map[types.NodeID]time.Duration{1: slot / 3, 2: slot / 4, 3: slot / 5})
	peerstest.ExpectHealth(t, table, "only late answers", peers.Healthy, peers.Healthy, peers.Healthy)
}

func TestValidatorsOwnStatementsDecideItsHealth(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	for index, height := range []uint64{5, 5, 3, 4} {
		nodes[index].Table.SetFinalized(height, nodes[index].Table.ValidatorSet())
	}
	nodes[1].Table.SetSlow(true)
	probeWithDelays(network, nodes[0].Table, nil)
	peerstest.ExpectHealth(t, nodes[0].Table, "a probe", peers.Slow, peers.Behind, peers.Healthy)
	nodes[0].Table.SetSlow(true)
	peerstest.ExpectHealth(t, nodes[0].Table, "an own slow disk", peers.Healthy, peers.Behind, peers.Healthy)
}

func TestLongerRouteBecomesDistance(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	table := nodes[0].Table
	probeWithDelays(network, table, nil)
	for range peers.MinSteadyCount + 1 {
		if !table.Sites.IsSameSite(1) {
			t.Fatal("a few late answers moved the validator to another site")
		}
		probeWithDelays(network, table, map[types.NodeID]time.Duration{1: slot / 12})
	}
	if peerstest.ExpectHealth(t, table, "a steady delay", peers.Healthy); table.Sites.IsSameSite(1) {
		t.Error("the validator is still near")
	}
}
