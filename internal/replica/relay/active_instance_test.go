package relay_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
)

func TestProbesOfAnActiveInstanceKeepTheirOnlyWorkingRelay(t *testing.T) {
	const relayIndex, probeCount = 5, 32
	s := newThreeSites()
	leader, primary := s.nodes[0], s.nodes[1]
	primary.Table.SetRole(peers.RoleActive)
	s.RunFor(slot)
	s.isDropped = func(m *looptest.Message) bool { return m.To == primary.Peer && m.From.Node != relayIndex }
	hasAnswered := false
	for probeIndex := range probeCount {
		leader.Router.ProbeActiveInstance(1)
		s.RunFor(slot)
		isActive := leader.Router.HasActiveInstance(1)
		if hasAnswered && !isActive {
			t.Fatalf("probe %d has no answer, expected one through validator %d as before", probeIndex, relayIndex)
		}
		hasAnswered = isActive
	}
	if !hasAnswered {
		t.Errorf("none of %d probes has an answer", probeCount)
	}
}
