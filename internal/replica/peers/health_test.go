package peers

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/types"
)

// probeWithDelays lets validator 0 probe the others, whose answers take delays longer.
func probeWithDelays(network *looptest.Network, table *Table, delays map[types.NodeID]time.Duration) {
	network.Filter = func(m *looptest.Message) bool {
		m.Delay += delays[m.From.Node]
		return true
	}
	table.ProbeValidators()
	network.RunFor(slot)
}

func expectHealth(t *testing.T, table *Table, step string, expected ...Health) {
	t.Helper()
	for index, health := range expected {
		if actual := table.GetHealth(types.NodeID(index + 1)); actual != health {
			t.Errorf("%s: validator %d is %v, expected %v", step, index+1, actual, health)
		}
	}
}

func TestOneLateValidatorIsSlowButGeneralOverloadIsNot(t *testing.T) {
	network, nodes := connectNodes(0, 1, 2, 3)
	table := nodes[0].table
	probeWithDelays(network, table, nil)
	probeWithDelays(network, table, map[types.NodeID]time.Duration{1: slot / 5})
	expectHealth(t, table, "one late answer", Slow, Healthy, Healthy)
	probeWithDelays(network, table, map[types.NodeID]time.Duration{1: slot / 3, 2: slot / 4, 3: slot / 5})
	expectHealth(t, table, "only late answers", Healthy, Healthy, Healthy)
}

func TestValidatorsOwnStatementsDecideItsHealth(t *testing.T) {
	network, nodes := connectNodes(0, 1, 2, 3)
	for index, height := range []uint64{5, 5, 3, 4} {
		nodes[index].table.SetFinalized(height, nodes[index].table.set)
	}
	nodes[1].table.SetSlow(true)
	probeWithDelays(network, nodes[0].table, nil)
	expectHealth(t, nodes[0].table, "a probe", Slow, Behind, Healthy)
	nodes[0].table.SetSlow(true)
	expectHealth(t, nodes[0].table, "an own slow disk", Healthy, Behind, Healthy)
}

func TestLongerRouteBecomesDistance(t *testing.T) {
	network, nodes := connectNodes(0, 1, 2, 3)
	table := nodes[0].table
	probeWithDelays(network, table, nil)
	for range minSteadyCount + 1 {
		if !table.IsSameSite(1) {
			t.Fatal("a few late answers moved the validator to another site")
		}
		probeWithDelays(network, table, map[types.NodeID]time.Duration{1: slot / 12})
	}
	if expectHealth(t, table, "a steady delay", Healthy); table.IsSameSite(1) {
		t.Error("the validator is still near")
	}
}
